"""A task of three shots, each with a loop of its own. With STOP, task 1 fails in the middle of its second."""
import os

import numpy as np

import halyard

halyard.init(resilient=True)
task, directory, total = int(os.environ["HALYARD_TASK"]), os.environ["DIRECTORY"], np.zeros(1, int)
outer = halyard.Checkpoint({"total": total}, name="shots", directory=directory, interval_steps=1)


def shoot(shot: int) -> None:
    u = np.zeros(1, int)
    inner = halyard.Checkpoint({"u": u}, name="steps", directory=directory, interval_steps=5)

    def steps(first: int) -> None:
        if halyard.rank() == 0:
            print(f"shot {shot} of task {task} from {first}")
        for step in range(first, 8):
            inner.step(step)
            inner.wait()
            halyard.world.barrier()
            if "STOP" in os.environ and (task, shot, step) == (1, 1, 6):
                os._exit(3)
            u[0] += 1
    inner.run(steps)
    total[0] += u[0]


def shots(first: int) -> None:
    for shot in range(first, 3):
        outer.step(shot)
        outer.wait()
        shoot(shot)


outer.run(shots)
if halyard.rank() == 0:
    print(f"shots of task {task} give {total[0]}")
halyard.finalize()
