"""An MPI program, to which only the checkpoint loop has been added. ring.f90 is its twin.

In the first incarnation the last rank stops half way, where the others wait for it in MPI, until the file in the argument exists.
"""
import os
import sys
import time

import numpy as np

import halyard

if "late" in sys.argv:
    halyard.init(resilient=True)
from mpi4py import MPI  # noqa: E402

MODULUS = 1_000_003
world = MPI.COMM_WORLD
if "late" not in sys.argv:
    halyard.init(resilient=True)
if "connect" in sys.argv:
    halyard.connect([(world.rank + 1) % world.size])
factor = world.bcast(31 if world.rank == 0 else None)
mine, theirs = np.array([world.rank + 1]), np.array([0])
checkpoint = halyard.Checkpoint({"mine": mine}, interval_steps=10)


def simulate(first_step: int) -> None:
    for step in range(first_step, 100):
        checkpoint.step(step)
        if "together" in sys.argv and step == 55:  # and nothing is on its way between the others
            checkpoint.wait()
            halyard.world.barrier()
            time.sleep(1)
            while world.rank < world.size - 1 and not os.path.exists(sys.argv[1]):
                time.sleep(0.01)
        if (world.rank, halyard.incarnation(), step) == (world.size - 1, 0, 55):
            print("half way", flush=True)
            while not os.path.exists(sys.argv[1]):
                time.sleep(0.01)
            if "abort" in sys.argv:
                world.Abort(14)
        world.Sendrecv(mine, (world.rank + 1) % world.size, recvbuf=theirs, source=(world.rank - 1) % world.size)
        mine[:] = (factor * mine + theirs * theirs + step) % MODULUS
    total = world.reduce(int(mine[0]))
    if world.rank == 0:
        print(f"total {total} from step {first_step}")


checkpoint.run(simulate)
halyard.finalize()
