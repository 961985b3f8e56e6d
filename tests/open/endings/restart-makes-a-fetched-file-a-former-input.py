#!/usr/bin/python3
"""Under HALYARD_TRUST_INPUTS each shot fetches its data unless that is there, and removes it afterwards. The job restarts once in
shot 1, and fails for good in shot 3.

The next job should resume, since what a job has made itself is not recorded. With CONTROL=1 it does not restart in shot 1."""
import os
import time
from common import CONTROL, PYTHON, run, sandbox, verdict, write

program = os.path.join(os.path.dirname(os.path.abspath(__file__)), "stack.py")
sandbox()
write("data/model", "a model"), time.sleep(0.1)
settings = dict(FETCH=1, HALYARD_TRUST_INPUTS="on", HALYARD_IGNORE_FILES="*shot-*")
deaths = "3/0 3/1 3/2" if CONTROL else "1/0 3/1 3/2"
if run("halyard", "run", "-n", 1, "--restarts", 1, "--", PYTHON, program, "data", DIE=deaths, **settings)[0] == 0:
    verdict(2, "the first job was not killed")
status, output = run("halyard", "run", "-n", 1, "--", PYTHON, program, "data", **settings)
verdict(1 if "is gone" in output else 0 if "from shot 3 the total is 100" in output else 2, f"the next job's status is {status}")
