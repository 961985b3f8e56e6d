#!/usr/bin/python3
"""The work writes a heading at step 0, saves its last step by hand, and writes a total. A kill in a later loop gives 65 for a right file."""
from common import compare

compare('''
if rank == 0: report = halyard.open_file("report.txt")
c = halyard.Checkpoint(state, name="a", interval_steps=10)
def work(first):
    if rank == 0 and first == 0: print("step value", file=report)
    for step in range(first, 5):
        c.step(step); world.barrier()
        if rank == 0: print(step, file=report)
    if first < 5: c.save(5)
    if rank == 0: print("total 10", file=report)
c.run(work)
d = halyard.Checkpoint(state, name="b", interval_steps=10)
def work(first):
    for step in range(first, 25):
        d.step(step); world.barrier(); die(d, str(step))
        if rank == 0: print(step, file=report)
d.run(work)
if rank == 0: report.close()
halyard.finalize()
''', "15")
