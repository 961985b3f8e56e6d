"""usage: preludes.py CASE [compiling [set-up]]

Run by two ranks, of which one is killed. Each operator reads, before its time loop, a Function that the loop changes.
"""
import contextlib
import os
import sys
from typing import Any

import devito
import numpy as np
from devito import Eq, diag, div, grad
from devito.types import Symbol

import halyard.devito
from watching import watch_steps

STEPS = 60
grid = devito.Grid((32, 24), extent=(31, 23))


def normalized() -> list[Any]:
    u, fuel = devito.TimeFunction(name="u", grid=grid, space_order=2), devito.Function(name="fuel", grid=grid)
    u.data[0, 15, 15], fuel.data[:] = 1, 1
    total = Symbol(name="total", dtype=np.float32)
    return [Eq(total, 0), devito.Inc(total, fuel), Eq(u.forward, u + 0.1 * u.laplace + fuel / total), Eq(fuel, fuel * (1 - u.forward))]


def elastic() -> list[Any]:
    """Devito moves an exchange of v out of the loop. The source lies beside the border between the ranks."""
    v, tau = devito.VectorTimeFunction(name="v", grid=grid, space_order=4), devito.TensorTimeFunction(name="tau", grid=grid, space_order=4)
    source = devito.SparseTimeFunction(name="source", grid=grid, npoint=1, nt=STEPS, coordinates=np.array([[17, 10]]))
    source.data[:] = 1
    traces = devito.SparseTimeFunction(name="traces", grid=grid, npoint=20, nt=STEPS, coordinates=np.array([[x + 5.25, 10] for x in range(20)]))
    strain = grad(v.forward) + grad(v.forward).transpose(inner=False)
    steps = [Eq(v.forward, v + 0.3 * div(tau)), Eq(tau.forward, tau + 0.3 * (diag(div(v.forward)) + strain))]
    return steps + source.inject(v[0].forward, expr=source) + traces.interpolate(div(v))


def run(is_checkpointed: bool) -> list[bytes]:
    operator = devito.Operator(globals()[sys.argv[1]]())
    with halyard.devito.checkpointed(interval_steps=10) if is_checkpointed else contextlib.nullcontext():
        operator.apply(time_M=STEPS - 1)
    return [np.array(each.data).tobytes() for each in operator.writes if each.is_DiscreteFunction]


def die(*_: object, **__: object) -> None:
    os.kill(os.getpid(), 9)


devito.configuration["log-level"] = "WARNING"
halyard.init(resilient=True)
if halyard.incarnation() == 0 and "compiling" in sys.argv:
    type(devito.configuration["compiler"]).build_extension = die
if "set-up" in sys.argv:
    run(False)
taken = watch_steps(35, die if (halyard.rank(), halyard.incarnation()) == (1, 0) else None)
assert run(True) == run(False)
print(f"right from step {taken[0]}")
