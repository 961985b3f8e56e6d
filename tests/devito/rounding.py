"""A complex operator whose rounding, under GCC's -ffast-math, depends on the code around it. A rank is killed once."""
import contextlib
import os
from typing import Any

import numpy as np
from devito import Eq, Grid, Operator, TimeFunction, configuration

import halyard.devito
from watching import watch_steps

configuration["log-level"] = "WARNING"
u = TimeFunction(name="u", grid=Grid((24, 22), extent=(23, 21)), space_order=4, dtype=np.complex64)
operator = Operator(Eq(u.forward, u + 0.01j * u.laplace))


def result(block: Any) -> bytes:
    u.data[:] = np.random.default_rng(1).random((2, 24, 22))
    with block:
        operator.apply(time_M=39)
    return np.array(u.data).tobytes()


halyard.init(resilient=True)
steps = watch_steps(35, (lambda: os.kill(os.getpid(), 9)) if (halyard.rank(), halyard.incarnation()) == (1, 0) else None)
resumed = result(halyard.devito.checkpointed(interval_steps=10))
assert steps[0] > 0 and resumed == result(halyard.devito.checkpointed())
assert resumed == result(contextlib.nullcontext()), "the bits differ from MPI's"
