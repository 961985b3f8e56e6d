#!/usr/bin/python3
"""A program counts, for each cell, the steps in which its field is above a threshold. The counts are in `grid.zeros(ghost=1)`,
marked with mark_field. It writes only their own cells, never exchanges them, and at the end adds up `hits.sum()` over the ranks.
The sum is of whole numbers, and a calm run gives the same one on any number of ranks.

The job is resized from 4 ranks to 6. It must print the calm runs' number (Same result), or keep its shape. With CONTROL=1 it is not resized."""
import os
from rig import CONTROL, Job, PYTHON, main, need, write

PROGRAM = r'''
import os, time, numpy as np, halyard
halyard.init(resilient=True)
grid = halyard.Grid((60, 40))
u = halyard.Levels(grid.zeros(ghost=1), grid.zeros(ghost=1))
heat = grid.add_field(u, ghost=1)
grid.commit()
i, j = np.ogrid[grid.block.slices]
u[0][heat.owned] = (abs(i - 30) < 12) & (abs(j - 20) < 12)
hits = grid.zeros(ghost=1)
checkpoint = halyard.Checkpoint({"u": u, "hits": hits}, interval_steps=20)
checkpoint.mark_field("hits", heat)
def work(first):
    for step in range(first, 300):
        checkpoint.step(step)
        grid.exchange(v := u[step])
        u[step + 1][heat.owned] = 0.2 * (v[1:-1, 1:-1] + v[2:, 1:-1] + v[:-2, 1:-1] + v[1:-1, 2:] + v[1:-1, :-2])
        hits[heat.owned] += u[step + 1][heat.owned] > 0.3
        if step == 100 and halyard.rank() == 0:
            print("under way", flush=True)
        time.sleep(float(os.environ["PACE"]))
    total = halyard.world.allreduce(int(hits.sum()))
    if halyard.rank() == 0:
        print("hits", total)
checkpoint.run(work)
halyard.finalize()
'''


def run(folder, ranks, pace, new_ranks=None):
    job = Job(folder, [PYTHON, write(f"{os.path.dirname(folder)}/hits.py", PROGRAM)], 1, ranks, PACE=pace).start()
    if new_ranks:
        need(lambda: "under way" in job.output(), 40, "the job did not start")
        print(job.command("resize", "-n", new_ranks)[1])
    status = job.wait(60)[0]
    job.show()
    return status, [line for line in job.output().splitlines() if line.startswith("hits")][-1:]


def scenario(folder):
    calm = [run(f"{folder}/calm{ranks}", ranks, 0) for ranks in (1, 4, 6)]
    need(lambda: calm[0][0] == 0 and calm[0][1] and calm.count(calm[0]) == 3, 0, f"the calm runs gave {calm}")
    status, result = run(f"{folder}/job", 4, 0.02, None if CONTROL else 6)
    return (status, result) != calm[0], f"calm runs on 1, 4 and 6 ranks print {calm[0][1]}, and this job {result} with status {status}"


main(scenario)
