#!/usr/bin/python3
"""The set-up writes a declared model. Later steps rename it, and write its successor whole with a plain open. After a kill that successor is gone,
with status 0."""
from common import compare

compare('''
if rank == 0:
    with halyard.open_file("model") as f: f.write("initial")
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 30):
        c.step(step); world.barrier(); die(c, str(step))
        if rank == 0 and step == 5: os.rename("model", "model.old")
        if rank == 0 and step == 15:
            with open("model.tmp", "w") as f: f.write("improved")
            os.rename("model.tmp", "model")
c.run(work)
halyard.finalize()
''', "25")
