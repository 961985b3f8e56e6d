#!/usr/bin/python3
"""Steps only read a database that has a write-ahead log. One kill gives 65. CONTROL=1 kills nobody."""
import sqlite3
from common import TOP, compare, stepping

base = sqlite3.connect(f"{TOP}/input.db")
base.executescript("pragma journal_mode = wal; create table t (a)")
base.close()
compare(stepping('base.execute("select * from t").fetchall()', 'import sqlite3; base = sqlite3.connect("file:../../input.db?mode=ro", uri=True)'), "8")
