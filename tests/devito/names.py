"""usage: names.py FOLDER DT PADDING

Prints the step from which a run goes on. Its `dt` is an array with no axes, and the memory that Devito does not initialise holds PADDING.
"""
import sys

import numpy as np
from devito import Eq, Grid, Operator, TimeFunction, configuration

import halyard.devito
from watching import watch_steps

configuration["log-level"] = "WARNING"
configuration["autopadding"] = True
folder, dt, padding = sys.argv[1:]
u = TimeFunction(name="u", grid=Grid((9, 9)))
assert any(map(any, u._size_padding))
np.asarray(u._data_allocated)[...] = float(padding)
u.data_with_halo[:] = 0
steps = watch_steps(0, None)
with halyard.devito.checkpointed(interval_steps=10, directory=f"{folder}/saved", description="one program"):
    Operator(Eq(u.forward, u + u.grid.stepping_dim.spacing)).apply(time_M=15, dt=np.array(float(dt)))
print(f"from step {steps[0]}")
