#!/usr/bin/python3
"""A program keeps a dear table in a checkpoint object that it restores or saves by hand, once, and that never steps. It then goes on with
its set-up for 8 s, and runs its one loop, whose steps take 20 ms. HALYARD_STEP_TIMEOUT is 3 s, and HALYARD_OUTSIDE_TIMEOUT is 60 s.

Nothing hangs, and each stretch is far within its deadline, so the job must end with 0. With CONTROL=1 the table is not kept."""
from rig import CONTROL, Job, PYTHON, main, write

PROGRAM = r'''
import os, time, numpy as np, halyard
halyard.init(resilient=True)
table, total = np.zeros(100), np.zeros(1)
if os.environ["KEEPS"] == "1":
    kept = halyard.Checkpoint({"table": table}, name="table")
    try:
        kept.restore()
    except halyard.NoCheckpoint:
        table[:] = 1
        kept.save(1)
        kept.wait()
time.sleep(8)  # the rest of the set-up
checkpoint = halyard.Checkpoint({"total": total}, name="main")
def work(first):
    for step in range(first, 100):
        checkpoint.step(step)
        total[0] += halyard.world.allreduce(1)
        time.sleep(0.02)
checkpoint.run(work)
halyard.finalize()
'''


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 1, 2, KEEPS=int(not CONTROL), HALYARD_STEP_TIMEOUT="3s",
              HALYARD_OUTSIDE_TIMEOUT="60s").start()
    status = job.wait(100)[0]
    job.show()
    return status != 0, f"the healthy job ended with {status}"


main(scenario)
