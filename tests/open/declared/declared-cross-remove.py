#!/usr/bin/python3
"""Rank 0 writes declared snapshots; rank 1 renames each in the next step."""
from common import compare

P = '''
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 20):
        if rank == 0 and step == 10: time.sleep(.2)
        c.step(step)
        if rank == 1 and step:
            name = f"snap-{step-1}"
            if os.path.exists(name): state["x"] += int(open(name).read()); os.remove(name)
        if rank == 0:
            with halyard.open_file(f"snap-{step}") as f: print(step, file=f)
        world.barrier(); die(c, str(step))
    if rank == 1: open("result.txt", "w").write(str(state["x"]))
c.run(work)
halyard.finalize()
'''
compare(P, "12")
