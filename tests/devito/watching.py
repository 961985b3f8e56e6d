from typing import Callable

import halyard

_step = halyard.Checkpoint.step


def watch_steps(fatal_step: int, fault: Callable[[], object] | None) -> list[int]:
    """Returns a list to which each step is added from now on. `fault` is called before one of them."""
    steps = []

    def step(checkpoint: halyard.Checkpoint, number: int) -> None:
        _step(checkpoint, number)
        steps.append(number)
        if fault and number == fatal_step:
            fault()

    halyard.Checkpoint.step = step
    return steps
