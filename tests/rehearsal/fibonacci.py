"""Fibonacci numbers in two time levels. The argument is "right", or names a mistake."""
import sys

import numpy as np
import halyard

mistake = sys.argv[1]
halyard.init(resilient=True)
levels = [np.ones(1, int), np.ones(1, int)]
state = {"even": levels[0]} | ({} if mistake == "no-odd" else {"odd": levels[1]})
checkpoint = halyard.Checkpoint(state, interval_steps=4)


def work(first: int) -> None:
    now, later = levels
    for step in range(first, 12):
        checkpoint.step(step)
        if mistake != "swapped":
            now, later = levels[step % 2], levels[1 - step % 2]
        later += now
        now, later = later, now
        print("step", step)


checkpoint.run(work)
halyard.finalize()
