#!/usr/bin/python3
"""A declared file is closed, and its count is then filled in in place. A later restart takes that back, with status 0."""
from common import compare

compare('''
if rank == 0:
    traces = halyard.open_file("traces.txt"); traces.write("count ????\\n")
first_loop = halyard.Checkpoint(state, name="first", interval_steps=10)
def record(first):
    for step in range(first, 25):
        first_loop.step(step); world.barrier()
        if rank == 0: print(step, file=traces)
first_loop.run(record)
if rank == 0:
    traces.close()
    with open("traces.txt", "r+") as file: file.write("count 0025\\n")
second = halyard.Checkpoint(state, name="second", interval_steps=10)
def work(first):
    for step in range(first, 30):
        second.step(step); world.barrier(); die(second, str(step))
second.run(work)
halyard.finalize()
''', "15")
