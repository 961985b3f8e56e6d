"""A wave in a box, with words NAME=VALUE for arguments. Each step needs the ghost cells that the step before has left."""
import ast
import sys
import zlib

import numpy as np

import halyard

given = {"shape": (14, 11, 9), "steps": 12, "order": "C", "blocks": 0, "ghost": 1, "directory": None, "odd": None, "name": None}
given |= {name: ast.literal_eval(value) for name, value in (word.split("=") for word in sys.argv[1:])}
shape, ghost, odd = given["shape"], given["ghost"], given["odd"]

halyard.init(resilient=True)
group = halyard.Group(range(1, halyard.size())) if odd == "subgroup" and halyard.rank() > 0 else halyard.world
if odd == "subgroup" and halyard.rank() == 0:
    sys.exit()
grid = halyard.Grid(shape, periodic=[True] + [False] * (len(shape) - 1), order=given["order"], blocks=given["blocks"],
                    min_block=ghost, group=group)
u = halyard.Levels(*(grid.zeros(ghost) for _ in range(3)))
field = grid.add_field(u, ghost, fill="corners")
pair = np.zeros((2, *grid.block.shape, 2), np.uint8)  # two fields, of two components
for each in pair:
    grid.add_field(each, 0)
grid.commit()
total = grid.zeros(ghost)
receivers = np.random.default_rng(1).integers(0, shape, (9, len(shape)))[[0, 1, 2, 3, 4, 5, 6, 7, 8, 2]]
own = np.flatnonzero(((receivers >= grid.block.first) & (receivers < np.add(grid.block.first, grid.block.shape))).all(1))
state = {"u": u, "pair": pair, "total": total, "time": np.zeros(1), "traces": np.zeros((40, len(own)), np.float32)}
if odd == "unmarked" or (odd == "extra" and halyard.rank() == halyard.size() - 1):
    state["counts"] = np.zeros(3)
checkpoint = halyard.Checkpoint(state, directory=given["directory"], interval_steps=4, group=group, name=given["name"])
checkpoint.mark_field("total", field)
checkpoint.mark_cells("traces", grid, receivers[own], axis=1)
if odd != "late mark":
    checkpoint.mark_alike("time")
u[0][field.owned] = np.random.default_rng(2).random(shape)[grid.block.slices]
grid.exchange(u[0])


def shifted(array, by):
    return array[tuple(slice(part.start + by, part.stop + by) for part in field.owned)]


def work(first):
    for step in range(first, given["steps"]):
        checkpoint.step(step)
        new, time = u[step + 1], state["time"]
        new[...] = time  # which stays beyond the open ends
        new[field.owned] = 0.3 * (shifted(u[step], -ghost) + shifted(u[step], 1)) + 0.4 * shifted(u[step - 1], -1)
        grid.exchange(new)
        total[...] += new
        pair[step % 2] += (200 * new[field.owned][..., None]).astype(np.uint8) + np.uint8([1, 2])
        state["traces"][step, :] = new[field.owned][tuple((receivers[own] - grid.block.first).T)] * (1 + own)
        time += 0.01 * (1 + (odd == "unlike" and halyard.rank() == 1))
    traces = np.zeros((40, len(receivers)), np.float32)
    traces[:, own] = state["traces"]
    results = [field.gather(each) for each in (*u, total)] + [each.gather() for each in grid._fields[1:]] + [group.allreduce(traces)]
    if group.member == 0:
        print(f"from {first} checksum {zlib.crc32(b''.join(each.tobytes() for each in results)):08x}")
        if odd == "keep":
            np.savez(f"{given['directory']}/../results.npz", now=results[given["steps"] % 3], total=results[3], pair=results[5])


checkpoint.run(work)
