#!/usr/bin/python3
"""A job is killed. Another, with its own checkpoints, ends well in that folder, and deletes the side file with the first one's saved lines."""
from common import CONTROL, differs, run, verdict

P = '''
if rank == 0: f = halyard.open_file("report")
N = os.environ["N"]
c = halyard.Checkpoint(state, interval_steps=10, directory="../ck" + N, description=N)
def work(first):
    for step in range(first, int(N)):
        c.step(step); world.barrier(); die(c, str(step))
        if rank == 0: print(N, step, file=f)
c.run(work)
halyard.finalize()
'''
calm = run("calm", P, N="50")
run("killed", P, N="50", KILL="35", restarts=0)
CONTROL or run("killed", P, N="3")
verdict(2 if calm[0] else int(differs(calm, run("killed", P, N="50"))))
