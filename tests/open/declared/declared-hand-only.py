#!/usr/bin/python3
"""A save-only loop opens its report after the restore. Its 0.3.0 checkpoint (OLD_HALYARD) resumes with 65. CONTROL=1 resumes with 0.3.0."""
import os
from common import CONTROL, HALYARD, differs, run, verdict

OLD = os.environ["OLD_HALYARD"] + "/bin/halyard"
os.path.exists(OLD) or verdict(2)
P = '''
c = halyard.Checkpoint(state, directory="../ck", description="d")
try: first = c.restore()
except halyard.NoCheckpoint: first = 0
if rank == 0: f = halyard.open_file("report")
for step in range(first, 30):
    world.barrier()
    if rank == 0: print(step, file=f)
    if step % 10 == 9: c.save(step + 1)
    die(c, str(step))
if rank == 0: f.close()
c.close()
halyard.finalize()
'''
calm = run("calm", P, halyard=OLD)
run("killed", P, KILL="15", restarts=0, halyard=OLD)
verdict(2 if calm[0] else int(differs(calm, run("killed", P, halyard=OLD if CONTROL else HALYARD))))
