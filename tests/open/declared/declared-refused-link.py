#!/usr/bin/python3
"""A refused job leaves a report that has a second name emptied. CONTROL=1 makes no link."""
import os
from common import CONTROL, TOP, run, verdict

P = '''
if rank == 0: f = halyard.open_file("report"); print("head", file=f)
c = halyard.Checkpoint(state, interval_steps=10, directory="../ck", description=os.environ["N"])
def work(first):
    for step in range(first, 30):
        c.step(step); world.barrier()
        if rank == 0: print(step, file=f)
c.run(work)
halyard.finalize()
'''
before = run("job", P, N="1")
CONTROL or os.link(TOP + "/job/job/report", TOP + "/backup")
after = run("job", P, N="2", restarts=0)
verdict(2 if before[0] or not after[0] else int(before[1]["report"] != after[1]["report"]))
