#!/usr/bin/python3
"""Steps keep the last two declared snapshots. Killed on 3 ranks and resumed on 2, those that lost steps removed do not come back. CONTROL=1 resumes on 3."""
from common import CONTROL, differs, run, verdict

P = '''
c = halyard.Checkpoint(state, interval_steps=10, directory="../ck", description="d"); c.mark_alike("x")
def work(first):
    for step in range(first, 40):
        c.step(step); world.barrier(); die(c, str(step))
        if rank == 0:
            with halyard.open_file(f"snap-{step}") as f: print(step, file=f)
            if step >= 2: os.remove(f"snap-{step-2}")
c.run(work)
halyard.finalize()
'''
calm = run("calm", P)
run("killed", P, restarts=0, KILL="15", ranks=3)
verdict(2 if calm[0] else int(differs(calm, run("killed", P, restarts=0, ranks=3 if CONTROL else 2))))
