"""What an exchange of six 64 KiB strips costs from Python, over the same from C.

    cc -O2 -shared -fPIC -Iinclude bench/python_exchange.c -Lbuild/lib -lhalyard -o /tmp/exchange.so
    PYTHONPATH=build/python build/bin/halyard run -n 2 -- python3 bench/python_exchange.py /tmp/exchange.so

Short batches of the two alternate in the same processes, on the same objects, so both see the same machine.
"""
import sys
import time

import numpy as np

import halyard
from halyard._library import ffi  # to give C the same objects

STRIPS, WORDS, CELLS, GHOST, BATCH, BATCHES = 6, 8192, 32, 8, 100, 200
ffi.cdef("int grid_steps(void*, void*, int, int); int halo_steps(void*, void*, int, int);"
         "int put_steps(void*, void*, void*, int, int, int);")
c, pointer = ffi.dlopen(sys.argv[1]), ffi.from_buffer

halyard.init()
peer = 1 - halyard.rank()
strip = np.random.default_rng().random(WORDS)
grid = halyard.Grid((2 * CELLS, CELLS, CELLS), periodic=True, blocks=(2, 1, 1))
u = np.random.default_rng().random(grid.zeros(GHOST).shape)
grid.add_field(u, GHOST)
grid.commit()
halo = halyard.Halo([halyard.Edge(peer, WORDS, float, tag, tag) for tag in range(STRIPS)])
inboxes, signals = halyard.zeros((2, STRIPS, WORDS)), halyard.signals(2)
sides = [(list(inboxes[side]), signals[side:side + 1]) for side in (0, 1)]


def grid_step(step, *arrays):
    u[GHOST, GHOST, GHOST] = step
    grid.start(*arrays)
    grid.wait()
    assert u[GHOST + CELLS, GHOST, GHOST] == step


def halo_step(step):
    strip[-1] = step
    for edge in range(STRIPS):
        halo.outbox(edge)[...] = strip
    halo.start()
    halo.wait()
    for edge in range(STRIPS):
        assert halo.inbox(edge)[-1] == step


def put_step(step):
    strip[-1] = step
    targets, signal = sides[step % 2]
    for target in targets:
        halyard.put(target, strip, peer, signal=signal, op="add")
    halyard.wait(signal, ">=", STRIPS * (step // 2 + 1))
    for target in targets:
        assert target[-1] == step


for name, in_python, in_c, arguments in (
        ("grid", grid_step, c.grid_steps, [grid._handle, pointer(u)]),
        ("grid, given the array", lambda step: grid_step(step, u), c.grid_steps, [grid._handle, pointer(u)]),
        ("halo", halo_step, c.halo_steps, [halo._handle, pointer(strip)]),
        ("puts", put_step, c.put_steps, [pointer(inboxes), pointer(signals), pointer(strip), peer])):
    times = []
    for first in range(0, 2 * BATCH * BATCHES, 2 * BATCH):
        began = time.perf_counter()
        assert in_c(*arguments, first, first + BATCH) == 0
        between = time.perf_counter()
        for step in range(first + BATCH, first + 2 * BATCH):
            in_python(step)
        times.append((between - began, time.perf_counter() - between))
    from_c, from_python = np.transpose(times) * 1e6 / BATCH
    if peer == 1:
        low, median, high = np.percentile(from_python - from_c, [25, 50, 75])
        print(f"{name}: {np.median(from_c):.1f} us from C, and {median:.1f} more from Python (quartiles {low:.1f}, {high:.1f})")
halyard.finalize()
