#!/usr/bin/python3
"""A first loop writes a declared file into a folder, which a second loop declares as its input. One kill, and the restore is refused."""
from common import compare

compare('''
if rank == 0:
    os.makedirs("stage1", exist_ok=True); table = halyard.open_file("stage1/table.txt")
first_loop = halyard.Checkpoint(state, name="first", interval_steps=10)
def record(first):
    for step in range(first, 25):
        first_loop.step(step); world.barrier()
        if rank == 0: print(step, file=table)
first_loop.run(record)
if rank == 0: table.close()
world.barrier()
second = halyard.Checkpoint(state, name="second", interval_steps=10)
second.add_input("stage1")
def work(first):
    for step in range(first, 30):
        second.step(step); world.barrier(); die(second, str(step))
second.run(work)
halyard.finalize()
''', "15", HALYARD_TRUST_INPUTS="on")
