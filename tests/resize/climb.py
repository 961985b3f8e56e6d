"""As climb.cc, with two time levels. It runs until the file that it is given exists. With a second argument, the ends of x are dear."""
import os
import sys
import time

import numpy as np

import halyard

halyard.init(resilient=True)
is_dear = len(sys.argv) > 2
grid = halyard.Grid((64, 40, 48), blocks=(0, 1, 1) if is_dear else (0, 0, 0))
u = halyard.Levels(grid.zeros(ghost=1), grid.zeros(ghost=1))
field = grid.add_field(u, ghost=1)
grid.commit()
start = np.arange(64 * 40 * 48.0).reshape(64, 40, 48)
field.scatter(start, array=u[0])
own = u[0][field.owned].copy()
x = own[:, 0, 0] // (40 * 48)
seconds = 0.003 + is_dear * 0.005 * np.count_nonzero(np.minimum(x, 63 - x) < 12)
checkpoint = halyard.Checkpoint({"u": u})


def work(step: int) -> None:
    stops = np.zeros(1)
    while not stops[0]:
        assert (u[step][field.owned] == own + step).all(), "WRONG"
        checkpoint.step(step)
        grid.exchange(u[step])
        u[step + 1][field.owned] = u[step][field.owned] + 1
        stops[0] = halyard.world.allreduce(int(os.path.exists(sys.argv[1])))
        if halyard.rank() == 0:
            print(f"step {step} of {halyard.size()}", flush=True)
        step += 1
        time.sleep(seconds)


checkpoint.run(work)
print(f"{halyard.rank()} done\n", end="")
