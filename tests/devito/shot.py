"""usage: shot.py mpi|halyard PHYSICS CELLS MILLISECONDS [halt]

One shot of one of Devito's own examples. It prints a digest of the results, and the rate. With `halt`, the last rank of
the first incarnation stops at step 55.
"""
import contextlib
import hashlib
import importlib
import os
import signal
import sys
import time

import numpy as np
from devito import configuration

import halyard.devito
from watching import watch_steps

carrier, physics, cells, milliseconds, *halts = sys.argv[1:]
configuration["log-level"] = "WARNING"
example = importlib.import_module(f"examples.seismic.{physics}.{physics}_example")
solver = getattr(example, f"{physics}_setup")(shape=(int(cells),) * 3, spacing=(15.0,) * 3, tn=float(milliseconds),
                                              space_order=int(os.environ.get("SPACE_ORDER", 4)), nbl=8)
world = solver.model.grid.distributor.comm


def halt() -> None:
    print("half way", flush=True)
    while True:
        signal.pause()


if physics == "acoustic":  # it is timed, so it is compiled first
    operator = solver.op_fwd(None)
    operator.cfunction, halyard.devito._kernels.setdefault(operator, halyard.devito.Kernel(operator))
interval = 10 if halts else int(os.environ.get("INTERVAL_STEPS", 0))
with halyard.devito.checkpointed(interval_steps=interval) if carrier == "halyard" else contextlib.nullcontext():
    steps = watch_steps(55, halt if halts and (world.rank, halyard.incarnation()) == (world.size - 1, 0) else None)
    world.Barrier()
    began = time.perf_counter()
    *results, _ = solver.forward()
    seconds = time.perf_counter() - began
assert bool(steps) == (carrier == "halyard")
arrays = [np.array(each.data) for result in results for each in (result.values() if result.is_Matrix else [result])]
digests = world.gather(hashlib.sha256(b"".join(each.tobytes() for each in arrays)).digest())
largest = world.reduce(max(np.abs(each).max(initial=0) for each in arrays), max)
if world.rank == 0:
    assert 0 < largest < np.inf
    print(f"digest {hashlib.sha256(b''.join(digests)).hexdigest()[:16]} from step {min(steps, default=0)}, {solver.geometry.nt / seconds:.1f} steps/s")
