#!/usr/bin/python3
"""The set-up closes a declared file and appends to it with a plain open. One kill gives 65 for a right file."""
from common import compare

compare('''
if rank == 0:
    with halyard.open_file("mesh") as f: f.write("b\\na\\n")
    with open("mesh", "a") as f: f.write("c")
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 30):
        c.step(step); world.barrier(); die(c, str(step))
c.run(work)
halyard.finalize()
''', "15")
