#!/usr/bin/python3
"""Every 100 steps of its main loop, a program runs a short inner loop with a checkpoint object of its own, which it does not close.
All the state is grids' fields, and no name or description depends on the shape. The job is resized from 4 ranks to 6 between two
inner loops, and `halyard resize` succeeds.

The job must then run to its end on 6 ranks. With CONTROL=1 the program closes each inner object."""
from rig import CONTROL, Job, PYTHON, main, need, write

PROGRAM = r'''
import os, time, halyard
halyard.init(resilient=True)
grid = halyard.Grid((48, 48))
u, p = grid.zeros(ghost=1), grid.zeros(ghost=1)
field, _ = grid.add_field(u, ghost=1), grid.add_field(p, ghost=1)
grid.commit()
def smooth():
    p[...] = u
    inner = halyard.Checkpoint({"p": p}, name="smooth")
    def work(first):
        for step in range(first, 5):
            inner.step(step)
            grid.exchange(p)
    inner.run(work)
    if os.environ["CLOSE"] == "1":
        inner.close()
checkpoint = halyard.Checkpoint({"u": u}, name="main")
def work(first):
    for step in range(first, 350):
        checkpoint.step(step)
        grid.exchange(u)
        u[field.owned] += 1
        if step % 100 == 0:
            smooth()
        if step == 105:
            print("under way", flush=True)
        time.sleep(0.03)
    print("done on", halyard.size())
checkpoint.run(work)
halyard.finalize()
'''


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 1, 4, CLOSE=int(CONTROL)).start()
    need(lambda: "under way" in job.output(), 40, "the job did not start")
    status, words = job.command("resize", "-n", 6)
    print(words)
    statuses = job.wait(90)
    for line in dict.fromkeys(line for line in job.output().splitlines() if line.startswith(("halyard", "done"))):
        print(" ", line)
    ends = sorted({line for line in job.output().splitlines() if line.startswith("done")})
    return (status, statuses[0], ends) != (0, 0, ["done on 6"]), f"halyard resize gave {status}, and the job ended with {statuses[0]} and printed {ends}"


main(scenario)
