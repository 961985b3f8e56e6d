#!/usr/bin/python3
"""Every 25 steps each rank writes its own block to its own file, snap-STEP-RANK.npz, with the block's place in it. The job has a range
of hosts. One of its four hosts is lost, a few steps after a snapshot and before the next save.

docs/resizing.md says that only a job in which rank 0 alone opens output files, or all share them, is resized, and that any other keeps
its shape. So each step's files must cover the grid once, or the job must not end with 0. With CONTROL=1 the job has no range."""
from rig import CONTROL, Job, PYTHON, main, need, write
import glob
import numpy as np

PROGRAM = r'''
import time, numpy as np, halyard
halyard.init(resilient=True)
grid = halyard.Grid((60, 48))
u = halyard.Levels(grid.zeros(ghost=1), grid.zeros(ghost=1))
heat = grid.add_field(u, ghost=1)
grid.commit()
i, j = np.ogrid[grid.block.slices]
u[0][heat.owned] = (abs(i - 30) < 12) & (abs(j - 20) < 12)
checkpoint = halyard.Checkpoint({"u": u}, interval_steps=100)
def work(first):
    for step in range(first, 300):
        checkpoint.step(step)
        if step % 25 == 0:
            np.savez(f"snap-{step:03}-{halyard.rank()}.npz", first=grid.block.first, u=u[step][heat.owned])
        grid.exchange(v := u[step])
        u[step + 1][heat.owned] = 0.2 * (v[1:-1, 1:-1] + v[2:, 1:-1] + v[:-2, 1:-1] + v[1:-1, 2:] + v[1:-1, :-2])
        if step == 155 and halyard.rank() == 0:
            print("under way", flush=True)
        time.sleep(0.02)
checkpoint.run(work)
halyard.finalize()
'''


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 4, 4, options=[] if CONTROL else ["--min-hosts", "2", "--max-hosts", "4"]).start()
    need(lambda: "under way" in job.output(), 40, "the job did not start")
    job.lose([3])
    statuses = job.wait(90)
    job.show([0])
    wrong = []
    for step in range(0, 300, 25):
        blocks = [np.load(name)["u"] for name in glob.glob(f"{folder}/snap-{step:03}-*.npz")]
        if (cells := sum(block.size for block in blocks)) != 60 * 48:
            wrong.append(f"step {step} has {len(blocks)} files with {cells} cells")
    need(lambda: statuses[0] is not None, 0, "the job did not end")
    return statuses[0] == 0 and wrong, f"status {statuses[0]}, and " + ("; ".join(wrong) + f", where the grid has {60 * 48}" if wrong
                                                                        else "each step's files cover the grid once")


main(scenario)
