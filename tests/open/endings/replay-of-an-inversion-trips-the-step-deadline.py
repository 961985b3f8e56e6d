#!/usr/bin/python3
"""An inversion spends 0.3 s between its sums, as on smoothing a gradient or drawing a model. It runs with
HALYARD_STEP_TIMEOUT=4s, over ten times its longest step. One rank is killed near the end, once.

The job should restart, and give the calm run's model. With CONTROL=1 nobody is killed."""
from common import CONTROL, PYTHON, run, sandbox, verdict, write

sandbox()
write("invert.py", '''
import os, time
import numpy as np
import halyard

halyard.init(resilient=True)
shots = halyard.Shots(2)


def one_shot(shot, model):
    residual = model[shot] - (3 + shot)
    return residual ** 2 / 2, residual * np.eye(2)[shot]


def invert():
    model = np.zeros(2)
    for iteration in range(50):
        misfit, gradient = shots.sum(one_shot, model)
        time.sleep(0.3)                                  # stands for the optimizer's own work
        model -= 0.5 * gradient
        if os.environ["KILL"] == "1" and (halyard.rank(), halyard.incarnation(), iteration) == (1, 0, 47):
            os.kill(os.getpid(), 9)
    if halyard.rank() == 0:
        print("model", model.round(6))


shots.run(invert)
halyard.finalize()
''')
status, output = run("halyard", "run", "-n", 2, "--restarts", 3, "--", PYTHON, "invert.py", KILL=int(not CONTROL), HALYARD_STEP_TIMEOUT="4s")
if status != 0 or "model [3. 4.]" not in output:
    verdict(1, f"after one kill the job has ended with {status}, and restarted {output.count('restarting every rank')} times")
verdict(0, "the job has given the calm run's model")
