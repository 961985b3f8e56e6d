#!/usr/bin/python3
"""No fault. numpy.savez and zipfile fail on a file from halyard.open_file, which says that it can seek."""
import sys
from common import CONTROL
from programs import job, put

program = put("p.py", r'''
import sys, numpy, halyard
halyard.init()
with halyard.open_file("out.npz", "wb") as file: getattr(numpy, sys.argv[1])(file, numpy.ones(9))
halyard.finalize()
''')
ended, _ = job([sys.executable, program, "save" if CONTROL else "savez"], 1)
assert ended.returncode == 0 or "UnsupportedOperation" in ended.stderr, ended.stderr
print("status", ended.returncode)
sys.exit(int(ended.returncode != 0))
