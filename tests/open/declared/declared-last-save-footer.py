#!/usr/bin/python3
"""The work writes a rule at step 0 and another after its last step, which it saves by hand. After a kill the second is missing, with status 0."""
from common import compare

compare('''
if rank == 0: report = halyard.open_file("report.txt")
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    if rank == 0 and first == 0: print("-" * 20, file=report)
    for step in range(first, 5):
        c.step(step); world.barrier()
        if rank == 0: print(step, file=report)
    if first < 5: c.save(5)
    if rank == 0: print("-" * 20, "total 10", sep="\\n", file=report)
    die(c, "end")
c.run(work)
if rank == 0: report.close()
halyard.finalize()
''', "end")
