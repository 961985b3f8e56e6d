#!/usr/bin/python3
"""The set-up opens a spin-up log, step 5 closes it, and the program packs it after the steps. After a kill in between, the job ends with 65."""
from common import compare

compare('''
if rank == 0: spin_up = halyard.open_file("spin-up.txt")
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 30):
        c.step(step); world.barrier(); die(c, str(step))
        if rank == 0 and step <= 5: print(step, file=spin_up)
        if rank == 0 and step == 5: spin_up.close()
c.run(work)
if rank == 0: subprocess.run(["gzip", "-n", "spin-up.txt"] + ["-f"], check=True)
halyard.finalize()
''', "15")
