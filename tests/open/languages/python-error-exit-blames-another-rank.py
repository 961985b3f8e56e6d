#!/usr/bin/python3
"""Rank 1 of a Python job calls sys.exit(3) in its set-up, while the others go on to a collective call. The job's status should be 3, and
the launcher's last line should name rank 1. With CONTROL=1 it uses os._exit(3)."""
from common import CONTROL, run, sandbox, verdict, write

sandbox()

write("job.py", f'''
import os, sys
import halyard
halyard.init()
if halyard.rank() == 1:
    {"os._exit" if CONTROL else "sys.exit"}(3)
halyard.world.barrier()
''')
status, output = run("halyard run -n 3 -- /usr/bin/python3 job.py")
last = output.splitlines()[-1]
verdict(int(status != 3 or "rank 1" not in last), f"status {status}, and '{last}'")
