"""usage: heat.py DIRECTORY STEPS fixed|swapped|levels

With `swapped` it swaps its state's entries, as the versions that wrote formats 1 and 2 allowed. `levels` is today's form of that.
"""
import sys
import zlib

import numpy as np

import halyard

directory, steps, form = sys.argv[1], int(sys.argv[2]), sys.argv[3]
halyard.init(resilient=True)
grid = halyard.Grid((10, 6))
u, new = (grid.zeros(ghost=1, dtype=np.int32) for _ in range(2))
field = grid.add_field(u, ghost=1)
grid.commit()
i, j = np.ogrid[grid.block.slices]
u[field.owned] = (i * 5 + j) % 7 << 20
state = {"u": halyard.Levels(u, new)} if form == "levels" else {"u": u, "new": new}
state["history"] = np.zeros(1, np.int64)
checkpoint = halyard.Checkpoint(state, directory=directory, interval_steps=5)


def simulate(first: int) -> None:
    for step in range(first, steps):
        checkpoint.step(step)
        u, new = (state["u"][step], state["u"][step + 1]) if form == "levels" else (state["u"], state["new"])
        field.bind(u)
        grid.exchange()
        new[1:-1, 1:-1] = (u[1:-1, 1:-1] + u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2]) // 5
        state["history"][0] = zlib.crc32(new[1:-1, 1:-1].tobytes(), int(state["history"][0]))
        if form == "swapped":
            state["u"], state["new"] = new, u
        elif form == "fixed":
            u[...] = new
    total = halyard.world.allreduce(state["history"], "sum")
    if halyard.rank() == 0:
        print(f"from {first} to {total[0]:x}")


checkpoint.run(simulate)
halyard.finalize()
