#!/usr/bin/python3
"""The directory of a `Shots` object is full for one save, and the shots are long enough to have saves of their own. The program
catches NoResources, makes room, and asks for the sum again, as it may.

The sum should go on. With CONTROL=1 the shots have no checkpoint objects."""
import subprocess
from common import CONTROL, PYTHON, run, sandbox, verdict, write

sandbox()
subprocess.run("mkdir saved && mount -t tmpfs -o size=4m,mode=700 none saved", shell=True, check=True)
write("invert.py", f'''
import contextlib, os, time
import numpy as np
import halyard

halyard.init(resilient=True)
shots = halyard.Shots(6, directory="saved", interval_steps=1)


def one_shot(shot, model):
    u = np.zeros(1)
    for step in range(30) if {CONTROL} else shots.steps(30, {{"u": u}}, interval_steps=10):
        u += model
    if shot == 1:
        shots.checkpoint.wait()
        with contextlib.suppress(OSError), open("saved/filler", "wb", buffering=0) as file:
            while file.write(bytes(4096)):
                pass
    return u[0]


def invert():
    for attempt in range(20):
        try:
            return shots.sum(one_shot, np.ones(1))
        except halyard.NoResources as error:
            print("attempt", attempt, "has failed:", error)
            with contextlib.suppress(FileNotFoundError):
                os.remove("saved/filler")
            time.sleep(0.2)


print("sum", shots.run(invert))
halyard.finalize()
''')
status, output = run("halyard", "run", "-n", 1, "--input", "/dev/null", "--", PYTHON, "invert.py", HALYARD_IGNORE_FILES="*filler")
if "attempt 0" not in output:
    verdict(2, "no save has failed")
verdict(int("sum 180.0" not in output), f"{output.count('has failed:')} of 20 attempts have failed, and the disk was full only for the first")
