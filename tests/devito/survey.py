"""Runs 12 shots of 1 MiB in turn. A rank is killed in the last."""
import os

from devito import Eq, Grid, Operator, TimeFunction, configuration

import halyard.devito
from watching import watch_steps

configuration["log-level"] = "WARNING"
u = TimeFunction(name="u", grid=Grid((360, 360)))
operator = Operator(Eq(u.forward, u + 1))
with halyard.devito.checkpointed(interval_steps=10):
    for shot in range(12):
        u.data_with_halo[:] = shot
        is_fatal = (shot, halyard.rank(), halyard.incarnation()) == (11, 1, 0)
        steps = watch_steps(35, (lambda: os.kill(os.getpid(), 9)) if is_fatal else None)
        operator.apply(time_M=39)
        assert (u.data[0] == shot + 40).all()
print(f"the last went on from step {steps[0]}")
