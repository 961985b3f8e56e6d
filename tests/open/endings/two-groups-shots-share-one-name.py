#!/usr/bin/python3
"""Each shot of a `Shots` sum makes a Checkpoint for its group, with a `directory` and the default name, which should have the
first member's rank. There are two groups, and no fault. 0.3.0 runs this program.

The job should end with 0. With CONTROL=1 each shot gives a name of its own."""
from common import CONTROL, PYTHON, run, sandbox, verdict, write

sandbox()
write("invert.py", f'''
import time
import numpy as np
import halyard

halyard.init(resilient=True)
shots = halyard.Shots(2, directory="saved")


def one_shot(shot, model):
    u = np.zeros(1)
    name = f"shot-{{shot}}" if {CONTROL} else None
    checkpoint = halyard.Checkpoint({{"u": u}}, group=shots.group, directory="saved", name=name, interval_steps=10)

    def propagate(first):
        for step in range(first, 100):
            checkpoint.step(step)
            u[0] += model[0] * (shot + 1)
            time.sleep(0.01)
    checkpoint.run(propagate)
    return u[0]


print("sum", shots.run(lambda: shots.sum(one_shot, np.ones(1))))
halyard.finalize()
''')
status, output = run("halyard", "run", "-n", 2, "--restarts", 1, "--input", "/dev/null", "--", PYTHON, "invert.py")
verdict(int(status != 0 or "sum 300.0" not in output), f"status {status}")
