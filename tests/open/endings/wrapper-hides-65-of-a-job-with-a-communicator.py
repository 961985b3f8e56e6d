#!/usr/bin/env python3
"""An mpi4py program calls `halyard.init(comm)`, saves to a shared directory, and runs as `python3 solve.py | tee log` under `halyard run --restarts`.
One kill doubles lines of its undeclared file.

The job must not end with 0. CONTROL=1 gives init no communicator.
"""
import os
from common import CONTROL, PYTHON, read, run, sandbox, verdict, write
sandbox()
write("solve.py", f"""
import os, time, numpy as np
from mpi4py import MPI
import halyard
world = MPI.COMM_WORLD
halyard.init({"" if CONTROL else "world"})
checkpoint = halyard.Checkpoint({{"u": np.zeros(1)}}, interval_steps=10, directory="saved")
def work(first):
    for step in range(first, 30):
        checkpoint.step(step)
        time.sleep(0.03), world.Barrier()
        if world.rank == 0:
            if step == 17 and not os.path.exists("once"):
                os.mkdir("once"), os.kill(os.getpid(), 9)
            with open("table", "a") as file:
                print(step, file=file)
checkpoint.run(work)
halyard.finalize()
""")
status, _ = run("halyard", "run", "-n", 2, "--restarts", 3, "--", "sh", "-c", f"{PYTHON} solve.py | tee log-$HALYARD_RANK")
if status is None or not os.path.exists("once"):
    verdict(2, f"the job ended with {status}")
lines = len(read("table").splitlines())
verdict(int(status == 0 and lines != 30), f"status {status}, and {lines} lines for 30")
