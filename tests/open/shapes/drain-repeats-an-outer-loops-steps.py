#!/usr/bin/python3
"""Each step of an outer loop runs an inner loop of 40 steps, whose object it then closes. The outer loop saves every tenth step.
A host is drained after outer step 4. "This is called a move, and repeats no step."
So no outer step that was complete may run again. With CONTROL=1 the steps have no inner checkpoint object."""
from rig import CONTROL, Job, PYTHON, main, need, write

PROGRAM = r'''
import os, time, numpy as np, halyard
halyard.init(resilient=True)
total, part = np.zeros(1), np.zeros(1)
def solve(first, inner=None):
    for step in range(first, 40):
        if inner:
            inner.step(step)
        part[0] += halyard.world.allreduce(1)
        time.sleep(0.02)
outer = halyard.Checkpoint({"total": total}, name="outer", interval_steps=10)
def work(first):
    for step in range(first, 20):
        outer.step(step)
        part[0] = 0
        if os.environ["NESTS"] == "1":
            inner = halyard.Checkpoint({"part": part}, name="inner")
            inner.run(lambda first: solve(first, inner))
            inner.close()
        else:
            solve(0)
        total[0] += part[0]
        if halyard.rank() == 0:
            print("finished", step, flush=True)
outer.run(work)
halyard.finalize()
'''


def scenario(folder):
    job = Job(folder, [PYTHON, write(f"{folder}/solve.py", PROGRAM)], 3, 3, NESTS=int(not CONTROL)).start(spares=1)
    need(lambda: "finished 4" in job.output(), 60, "the job did not start")
    status, words = job.command("drain", 2)
    need(lambda: status == 0 and job.wait(90)[0] == 0, 0, f"the drain or the job failed: {words}")
    job.show([0], 30)
    steps = [line for line in job.output(0).splitlines() if line.startswith("finished")]
    return len(steps) > 20, f"{len(steps) - 20} outer steps were repeated"


main(scenario)
