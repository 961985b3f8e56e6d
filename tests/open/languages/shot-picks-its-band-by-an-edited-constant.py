#!/usr/bin/python3
"""No fault. A shot works its frequency band out from the iteration and a constant of the set-up, which a later job has raised.
That job should be refused, or give a fresh job's model. With CONTROL=1 the work chooses the band."""
from common import CONTROL, run, sandbox, verdict, write

sandbox()
write("invert.py", f'''
import os, sys
import halyard

EACH = int(os.environ["EACH"])
halyard.init(resilient=True)
shots = halyard.Shots(2, directory=sys.argv[1], description="two bands", interval_steps=1)


def one_shot(shot, model):
    return model - shot - {"band" if CONTROL else "iteration // EACH"}


def invert():
    global band, iteration
    model = 0.0
    for iteration in range(2 * EACH):
        band = iteration // EACH
        model -= 0.1 * shots.sum(one_shot, model)
    print(model)


shots.run(invert)
''')
command = "halyard run -n 1 --input /dev/null -- /usr/bin/python3 invert.py"
status, right = run(f"{command} fresh", EACH=5)
if status or run(f"{command} again", EACH=3)[0]:
    verdict(2, "a plain job has failed")
status, found = run(f"{command} again", EACH=5)
if status:
    verdict(*((0, "refused") if "another function" in found else (2, "the job failed otherwise")))
verdict(int(right.split()[-1] not in found), f"the model is {found.strip()}, and a fresh job's {right.strip()}")
