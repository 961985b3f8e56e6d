"""Run by four ranks. Incarnation N resumes case N - 1, and is killed in case N. Each must give the bits of Devito's own code."""
import contextlib
import os
from typing import Any, Callable

import numpy as np
from devito import ConditionalDimension, Constant, Eq, Function, Grid, Inc, Operator, TimeFunction, configuration

import halyard.devito
from watching import watch_steps

STEPS = 40
Case = tuple[list[Any], dict[str, Any]]  # the equations, and the arguments of apply


def wave(name: str, grid: Grid, **keywords: Any) -> Any:
    u = TimeFunction(name=name, grid=grid, space_order=2, **keywords)
    u.data[:] = np.random.default_rng(1).random((u.shape[0], *grid.shape))
    return u


def upwind(speed: float) -> Case:
    """Strips go one way only."""
    u = wave("u", Grid((21, 18), dtype=np.float64))
    x, y = u.grid.dimensions
    return [Eq(u.forward, u + Constant(name="c", dtype=np.float64) * (u.subs(x, x - x.spacing) - u))], {"time_M": STEPS, "c": speed}


def backward_with_a_sum() -> Case:
    grid = Grid((9, 10, 11))
    u, image = wave("u", grid), Function(name="image", grid=grid)
    return [Eq(u.backward, u + 1e-3 * u.laplace), Inc(image, u * u)], {"time_m": 3, "time_M": STEPS}


def snapshots_of_two_fields() -> Case:
    grid = Grid((16, 17))
    u, v = wave("u", grid), wave("v", grid)
    kept = TimeFunction(name="kept", grid=grid, time_dim=ConditionalDimension("seldom", parent=grid.time_dim, factor=4), save=11)
    return [Eq(u.forward, u + 1e-3 * (u + v).laplace), Eq(v.forward, v + 1e-2 * u.forward.dx), Eq(kept, u)], {"time_M": STEPS}


def imaging_of_a_given_wavefield(**saved: Any) -> Case:
    """Each step counts on halos of `u` that the one before has filled."""
    grid = Grid((16, 17), extent=(15, 16))
    u, v, image = wave("u", grid, **saved), wave("v", grid), Function(name="image", grid=grid)
    return [Eq(v.forward, v + 0.1 * v.laplace + u.laplace), Eq(image, image + v.forward.laplace * u.forward.laplace)], {"time_M": STEPS}


def run(case: Callable[[], Case], is_checkpointed: bool) -> list[bytes]:
    equations, arguments = case()
    operator = Operator(equations)
    with halyard.devito.checkpointed(interval_steps=10) if is_checkpointed else contextlib.nullcontext():
        operator(**arguments)
    return [np.array(each.data).tobytes() for each in operator.writes if each.is_DiscreteFunction]


CASES = [lambda: upwind(0.25), lambda: upwind(0.5), backward_with_a_sum, snapshots_of_two_fields,
         lambda: imaging_of_a_given_wavefield(save=STEPS + 2), imaging_of_a_given_wavefield]
configuration["log-level"] = "WARNING"
Grid((4, 4))  # which starts MPI
halyard.init(resilient=True)
number = halyard.incarnation()
if number > 0:
    steps = watch_steps(0, None)
    assert run(CASES[number - 1], True) == run(CASES[number - 1], False)
    if halyard.rank() == 0:
        print(f"case {number - 1} from step {steps[0]}")
if number < len(CASES):
    halyard.world.barrier()
    watch_steps(35, (lambda: os.kill(os.getpid(), 9)) if halyard.rank() == 1 else None)
    run(CASES[number], True)
