#!/usr/bin/python3
"""No fault. The output's folder is renamed when the report is closed. A hidden full copy stays in it for good. CONTROL=1 does not rename."""
from common import run, verdict

status, files, _ = run("calm", '''
if rank == 0:
    os.makedirs("out.tmp", exist_ok=True); file = halyard.open_file("out.tmp/report")
c = halyard.Checkpoint(state, interval_steps=10)
def work(first):
    for step in range(first, 30):
        c.step(step); world.barrier()
        if rank == 0: print(step, file=file)
c.run(work)
if rank == 0: file.close(); os.environ.get("CONTROL") == "1" or os.rename("out.tmp", "out")
halyard.finalize()
''')
print(list(files))
verdict(2 if status else int(len(files) > 1))
