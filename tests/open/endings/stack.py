"""A program that stacks four shots, each in a loop that declares the shot's data. Rank 0 is killed where DIE names a shot and an incarnation."""
import os
import sys

import halyard
import numpy as np

halyard.init(resilient=True)
total = np.zeros(1)
outer = halyard.Checkpoint({"total": total}, name="stack", directory="saved", description="four shots", interval_steps=1)
outer.add_input(os.path.join(sys.argv[1], "model"))


def one_shot(shot):
    path = os.path.join(sys.argv[1], f"shot-{shot}")
    if os.environ.get("FETCH") and not os.path.exists(path):
        with open(path, "w") as file:
            file.write(str(shot + 1))
    with open(path) as file:
        data = int(file.read())
    u = np.zeros(1)
    inner = halyard.Checkpoint({"u": u}, name="shot", interval_steps=5)
    inner.add_input(path)

    def propagate(first):
        for step in range(first, 10):
            inner.step(step)
            u[0] += data
            if step == 7 and f"{shot}/{halyard.incarnation()}" in os.environ.get("DIE", "").split():
                inner.wait(), outer.wait(), os.kill(os.getpid(), 9)
    inner.run(propagate)
    inner.close()
    if os.environ.get("FETCH"):
        os.remove(path)
    return u[0]


def stack(first):
    for shot in range(first, 4):
        outer.step(shot)
        total[0] += one_shot(shot)
    print("from shot", first, "the total is", int(total[0]))


outer.run(stack)
halyard.finalize()
