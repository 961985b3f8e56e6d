#!/usr/bin/python3
"""Each step makes a scratch database and removes it, which the manual calls safe. A kill before the first save gives 65. CONTROL=1 kills nobody."""
from common import compare, stepping

compare(stepping('base = sqlite3.connect("scratch"); base.execute("create table t (a)"); base.close(); os.remove("scratch")', "import sqlite3"), "3")
