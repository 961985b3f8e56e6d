#!/usr/bin/python3
"""One time loop steps three objects, of which the second saves less often. A job with `--resume-step a:80,b:80,c:80` is killed at
step 105, when only a and c have saved again.

The next job should take b up at step 80, which the user has chosen. With CONTROL=1 the option is left out."""
from common import CONTROL, PYTHON, run, sandbox, verdict, write

sandbox()
write("three.py", '''
import os
import numpy as np
import halyard

halyard.init(resilient=True)
state = {name: np.zeros(1) for name in "abc"}
objects = {name: halyard.Checkpoint({"u": state[name]}, name=name, directory="saved", interval_steps=interval)
           for name, interval in zip("abc", (10, 40, 10))}
first = {}
for name, each in objects.items():
    try:
        first[name] = each.restore()
    except halyard.NoCheckpoint:
        first[name] = 0
print("from", first, flush=True)
for step in range(min(first.values()), 200):
    for name, each in objects.items():
        if step >= first[name]:
            each.step(step), each.wait()
            state[name] += 1
    if step == int(os.environ["DIE"]):
        os.kill(os.getpid(), 9)
halyard.finalize()
''')


def job(dies_at, *options):
    return run("halyard", "run", "-n", 1, "--input", "/dev/null", *options, "--", PYTHON, "three.py", DIE=dies_at)


if job(95)[0] != 137 or job(105, *["--resume-step", "a:80,b:80,c:80"] * (not CONTROL))[0] != 137:
    verdict(2, "a job was not killed")
status, output = job(-1)
verdict(2 if status != 0 else int("'b': 80" not in output), next((line for line in output.splitlines() if line.startswith("from")), "no restore"))
