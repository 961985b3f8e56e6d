"""usage: late_sum.py NAME...      Sums a count over the last steps, and keeps only the named arrays."""
import os
import sys

import halyard
import numpy as np

halyard.init(resilient=True)
arrays = {"u": np.zeros(1), "total": np.zeros(1)}
checkpoint = halyard.Checkpoint({name: arrays[name] for name in sys.argv[1:]}, interval_steps=5)


def work(first: int) -> None:
    print("from step", first, flush=True)
    for step in range(first, 12):
        checkpoint.step(step)
        arrays["u"] += 1
        if step >= 8:
            arrays["total"] += arrays["u"]
    print("total", arrays["total"][0] > 40 if "IN_WORDS" in os.environ else arrays["total"][0], flush=True)


def more_work(first: int) -> None:
    print("the second loop begins at", first, flush=True)
    if first > 0:
        print("resuming the second loop", flush=True)
    for step in range(first, 12):
        second.step(step)


checkpoint.run(work)
if "SECOND_LOOP" in os.environ:
    second = halyard.Checkpoint({"v": np.zeros(1)}, name="second")
    second.run(more_work)
halyard.finalize()
