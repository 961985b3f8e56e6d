"""As work.c with SHAPE=nested, but with two time levels."""
import os
import zlib

import numpy as np

import halyard

halyard.init(resilient=True)
task, directory = os.environ.get("HALYARD_TASK", "none"), os.environ.get("DIRECTORY")
grid = halyard.Grid((12, 6))
levels = halyard.Levels(*(grid.zeros(ghost=1, dtype=np.int32) for _ in range(2)))
field = grid.add_field(levels[0], ghost=1)
grid.commit()
history = np.zeros(1, np.int64)
outer = halyard.Checkpoint({"history": history}, name="shots", directory=directory, interval_steps=1)


def announce(loop: str, first: int) -> None:
    if halyard.rank() == 0 and first > 0:
        print(f"task {task}: {loop} from {first}", flush=True)


def shoot(stop: int) -> None:
    levels[0][...] = levels[1][...] = 0
    inner = halyard.Checkpoint({"u": levels, "history": history}, name="steps", directory=directory, interval_steps=10)

    def steps(first: int) -> None:
        announce("steps", first)
        for step in range(first, 100):
            inner.step(step)
            inner.wait()
            if step == stop:
                halyard.world.barrier()
                os._exit(1)
            u, new = levels[step], levels[step + 1]
            field.bind(u)
            grid.exchange()
            new[1:-1, 1:-1] = (step + u[1:-1, 1:-1] + u[2:, 1:-1] + u[:-2, 1:-1] + u[1:-1, 2:] + u[1:-1, :-2]) % 1021
            history[0] = zlib.crc32(new[1:-1, 1:-1].tobytes(), int(history[0]))
    inner.run(steps)


def shots(first: int) -> None:
    announce("shots", first)
    for shot in range(first, 3):
        outer.step(shot)
        outer.wait()
        shoot(int(os.environ.get("STOP", -1)) if shot == 1 and task != "0" else -1)


outer.run(shots)
total = halyard.world.allreduce(history, "sum")
if halyard.rank() == 0:
    print(f"task {task} gives {total[0]:x}")
halyard.finalize()
