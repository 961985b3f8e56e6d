"""What protecting a shot's time loop costs when nothing fails. Protected and bare shots take turns.

    halyard run -n 2 --restarts 1 -- python3 bench/shot_cost.py CELLS-ALONG-AN-AXIS STEPS STORED-STEPS PAIRS steps|object

The last word chooses between Shots.steps and a Checkpoint of the shot's own, which also works with version 0.2.
"""
import statistics
import sys
import time
from typing import Any, Iterable

import numpy as np
import halyard

cells, steps, slots, pairs = map(int, sys.argv[1:5])
halyard.init(resilient=True)
grid = halyard.Grid((cells, cells))
wave = halyard.Levels(grid.zeros(ghost=1, dtype=np.float32), grid.zeros(ghost=1, dtype=np.float32))
own = grid.add_field(wave, ghost=1).owned
grid.commit()
stored = np.ones((slots, *grid.block.shape), np.float32)
noise = np.random.default_rng(halyard.rank()).random(wave[0].shape, np.float32)
state: dict[str, Any] = {"wave": wave, "stored": stored}
seconds: list[list[float]] = [[], []]


def propagate(numbers: Iterable[int], checkpoint: halyard.Checkpoint | None = None) -> None:
    for step in numbers:
        if checkpoint:
            checkpoint.step(step)
        u = wave[step]
        grid.exchange(u)
        laplacian = stored[step % slots] = u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2] - 4 * u[own]
        wave[step + 1][own] = 2 * u[own] - wave[step - 1][own] + 0.2 * laplacian


def shot(number: int) -> None:
    is_protected = number % 4 in (1, 2)
    wave[0][...] = wave[1][...] = noise
    halyard.world.sync()
    began = time.perf_counter()
    if is_protected and sys.argv[5] == "object":
        checkpoint = halyard.Checkpoint(state)
        if hasattr(checkpoint, "mark_repeatable"):
            checkpoint.mark_repeatable()
        checkpoint.run(lambda first: propagate(range(first, steps), checkpoint))
        checkpoint.close()
    else:
        propagate(shots.steps(steps, state) if is_protected else range(steps))
    halyard.world.sync()
    seconds[is_protected].append(time.perf_counter() - began)


def survey(first: int) -> None:
    for number in range(first, 2 * pairs):
        outer.step(number)
        shot(number)


if sys.argv[5] == "object":
    outer = halyard.Checkpoint({}, name="survey")
    outer.run(survey)
else:
    shots = halyard.Shots(2 * pairs, halyard.size())
    shots.run(lambda: shots.sum(shot))
if halyard.rank() == 0:
    costs = sorted(100 * (with_one / without - 1) for without, with_one in zip(*seconds))
    print(f"a shot of {statistics.median(seconds[0]):.3f} s and {stored.nbytes / 2 ** 20:.0f} MiB: "
          f"from {costs[0]:.1f} to {costs[-1]:.1f}, median {statistics.median(costs):.1f}% more")
halyard.finalize()
