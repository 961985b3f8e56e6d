"""usage: strips.py FLOATS STEPS [boxes]

strips.c, in Python.
"""
import sys
import time

import numpy as np
from numpy.typing import NDArray

import halyard
from halyard._library import ffi, lib

EDGES, SHIFTS, WARM_UP = 6, 64, 20
floats, steps, boxes = int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:] == ["boxes"]
i = np.arange(1, floats + SHIFTS - 1)
u = np.pad(np.sin(0.2 * i + 9 * np.sin(0.011 * i) + 2 * np.sin(0.037 * i)), 1).astype(np.float32)
old, ghosts = u.copy(), list(np.zeros((EDGES, floats), np.float32))


def stretch(sender: int, edge: int) -> NDArray[np.float32]:
    first = (sender * EDGES + edge) % SHIFTS
    return u[first:first + floats]


halyard.init()
rank, shape, members = halyard.rank(), ffi.new("int[3]"), ffi.new("int[]", halyard.size())
assert lib.halyard_grid_propose(ffi.NULL, shape, members) == 0  # the same places as in C
placed = np.reshape(list(members), list(shape), order="F")
neighbours = [int(np.roll(placed, 1 - 2 * (edge % 2), edge // 2)[placed == rank][0]) for edge in range(EDGES)]
halo = halyard.Halo([halyard.Edge(neighbours[edge], floats, np.float32, edge, edge ^ 1) for edge in range(EDGES)])

for step in range(-WARM_UP, steps):
    if step == 0:
        began = time.perf_counter()
    old[1:-1] = 1.75 * u[1:-1] - old[1:-1] + 0.125 * (u[:-2] + u[2:])
    u, old = old, u
    for edge in range(EDGES):
        if boxes:
            halo.outbox(edge)[...] = stretch(rank, edge)
        else:
            halo.pack(edge, stretch(rank, edge))
    halo.start()
    halo.wait()
    for edge in range(EDGES):
        if boxes:
            ghosts[edge][...] = halo.inbox(edge)
        else:
            halo.unpack(edge, ghosts[edge])
    for edge in range(EDGES):
        assert (ghosts[edge] == stretch(neighbours[edge], edge ^ 1)).all()
if rank == 0:
    print(f'{{"steps_per_s":{steps / (time.perf_counter() - began):.1f}}}')
halyard.finalize()
