#!/usr/bin/python3
"""Step 5 closes a log that the set-up has opened, and step 17 renames it. After kills at 15 and 25: status 65, and an empty file under the old name."""
from common import compare

compare('''
if rank == 0: spin_up = halyard.open_file("spin-up.tmp")
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 40):
        c.step(step); world.barrier(); die(c, str(step))
        if rank == 0 and step <= 5: print(step, file=spin_up)
        if rank == 0 and step == 5: spin_up.close()
        if rank == 0 and step == 17: os.rename("spin-up.tmp", "spin-up.txt")
c.run(work)
halyard.finalize()
''', "15,25")
