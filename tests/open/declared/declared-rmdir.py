#!/usr/bin/python3
"""No fault. A closed declared file is moved out of its scratch folder, which then cannot be removed. CONTROL=1 uses a plain open."""
from common import CONTROL, run, verdict

status, files, output = run("calm", '''
if rank == 0:
    os.makedirs("scratch", exist_ok=True); file = OPEN
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 30):
        c.step(step); world.barrier()
        if rank == 0: print(step, file=file)
c.run(work)
if rank == 0: file.close(); os.rename("scratch/report", "report"); os.rmdir("scratch")
halyard.finalize()
'''.replace("OPEN", 'open("scratch/report", "w")' if CONTROL else 'halyard.open_file("scratch/report")'), restarts=0)
verdict(1 if "not empty" in output else 2 if status else 0)
