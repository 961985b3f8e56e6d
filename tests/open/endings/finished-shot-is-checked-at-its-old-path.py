#!/usr/bin/python3
"""A job with a `description` is killed in shot 2. The user corrects shot 0 in a copy of the data's folder, and gives the job that folder.

The job should be refused, or give the total of the new data. With CONTROL=1 the shot is corrected in the first folder."""
import os
import time
from common import CONTROL, PYTHON, run, sandbox, verdict, write

program = os.path.join(os.path.dirname(os.path.abspath(__file__)), "stack.py")
sandbox()
for folder in ("v1", "v2"):
    write(f"{folder}/model", "a model")
    for shot in range(4):
        write(f"{folder}/shot-{shot}", str(shot + 1))
time.sleep(0.1)
if run("halyard", "run", "-n", 1, "--", PYTHON, program, "v1", DIE="2/0")[0] != 137:
    verdict(2, "the first job was not killed")
folder = "v1" if CONTROL else "v2"
write(f"{folder}/shot-0", "9"), time.sleep(0.1)
status, output = run("halyard", "run", "-n", 1, "--", PYTHON, program, folder)
if status == 0 and "the total is 180" not in output:
    verdict(1, f"status 0 and '{output.splitlines()[-1]}', where the data gives 180")
verdict(0 if status == 0 or "another input" in output else 2, f"status {status}")
