#!/usr/bin/python3
"""An inversion makes its grid in the set-up, as the example does, and has a `directory` and `--input`. It runs 3 iterations with
8 ranks on four hosts. "A later job with as many shots and ranks goes on from there" (docs/inversion.md), so it is run again for
5, with 8 ranks on two hosts. No fault is needed.

The second job should go on from the saved sums. With CONTROL=1 it has four hosts too."""
from common import CONTROL, Job, PYTHON, sandbox, verdict, write

sandbox()
write("invert.py", '''
import os
import numpy as np
import halyard

halyard.init(resilient=True)
shots = halyard.Shots(2, ranks_per_shot=8, directory="saved", interval_steps=1)
grid = halyard.Grid((24, 30), group=shots.group)
u = grid.zeros(ghost=1)
field = grid.add_field(u, ghost=1)
grid.commit()


def one_shot(shot, model):
    for step in shots.steps(10, {"u": u}, empty=True):
        u[field.owned] += model[grid.block.slices] / 10
    return field.gather(u, root=0)


def invert():
    model, replayed = np.ones(grid.shape), 0
    for iteration in range(int(os.environ["ITERATIONS"])):
        model -= 0.1 * shots.sum(one_shot, model)
        replayed += shots.is_replayed
    if halyard.rank() == 0:
        print(f"model {model.mean():.6f} with {replayed} saved sums")


shots.run(invert)
halyard.finalize()
''')


def job(hosts, iterations):
    jobs = [Job("halyard", "run", "-n", 8, "--hosts", hosts, f"--host-index={index}", "--rendezvous", "localhost:7000", "--input", "/dev/null", "--",
                PYTHON, "invert.py", ITERATIONS=iterations, HALYARD_SECRET=f"0123456789abcdef0123456789abcdef{iterations}") for index in range(hosts)]
    status = [each.wait(90) for each in jobs][0]
    lines = [line for each in jobs for line in each.output.splitlines() if line.startswith(("model", "halyard._errors"))]
    print(*lines[:1], f"-> status {status} on {hosts} hosts", sep="\n")
    return status, lines


if job(4, 3)[0] != 0:
    verdict(2, "the first job has failed")
status, lines = job(4 if CONTROL else 2, 5)
if status != 0 or lines != ["model 0.327680 with 2 saved sums"] and lines != ["model 0.327680 with 3 saved sums"]:
    verdict(1, f"the later job, with as many shots and ranks, has ended with {status}")
verdict(0, "the later job has gone on from the saved sums")
