#!/usr/bin/python3
"""Every 50 steps a program averages its field over boxes of 4x4 cells, and calls halyard.abort if its block cannot be so divided.
It runs well on 4 hosts, with a range of 2 to 5. A spare comes, and the job grows to 5 ranks, whose blocks do not suit.

The abort comes some steps after the restore, and before the new shape has saved. docs/finer-rules.md promises that the job then goes
back to its old shape. So it must finish, with 0. With CONTROL=1 the program makes the same check in its first step too."""
from rig import CONTROL, Job, PYTHON, main, need, write

PROGRAM = r'''
import os, time, halyard
halyard.init(resilient=True)
grid = halyard.Grid((48, 48))
u = grid.zeros(ghost=1)
field = grid.add_field(u, ghost=1)
grid.commit()
checkpoint = halyard.Checkpoint({"u": u}, interval_steps=500)
def work(first):
    for step in range(first, 1000):
        checkpoint.step(step)
        grid.exchange(u)
        u[field.owned] += 1
        if step % 50 == 25 or (step == first and os.environ["AT_ONCE"] == "1"):
            if any(length % 4 for length in grid.block.shape):
                print("cannot average a block of", grid.block.shape, "at step", step, "of a run from", first, flush=True)
                halyard.abort(3)
        if step == 100:
            print("under way", flush=True)
        time.sleep(0.01)
    print("done", u[1, 1])
checkpoint.run(work)
halyard.finalize()
'''


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 4, 4, options=["--min-hosts", "2", "--max-hosts", "5"], AT_ONCE=int(CONTROL)).start()
    need(lambda: "under way" in job.output(), 40, "the job did not start")
    job.launch(4)
    statuses = job.wait(90)
    job.show([0])
    need(lambda: "cannot average" in job.output(), 0, "the job did not grow")
    return set(statuses.values()) != {0} or "done 1000.0" not in job.output(), f"after the abort on the new shape, the statuses are {statuses}"


main(scenario)
