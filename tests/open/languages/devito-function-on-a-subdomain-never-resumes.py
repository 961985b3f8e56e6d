#!/usr/bin/python3
"""A Devito operator keeps a Function on a strip at one side of the grid, as an absorbing layer does. Nothing is random. One rank is
killed at step 55, after a save. The restart should go on from step 50. With CONTROL=1 the Function is on the whole grid.
It needs a Python that imports Devito 4.8.23 and mpi4py: DEVITO_PYTHON, with PYTHONPATH."""
import os
from common import CONTROL, run, sandbox, verdict, write

sandbox()

python = os.environ.get("DEVITO_PYTHON", "/usr/bin/python3")
if run(f"{python} -c 'import halyard.devito'")[0]:
    verdict(2, "no Devito; set DEVITO_PYTHON")
write("layer.py", f'''
import os
import numpy as np
from devito import Eq, Grid, Operator, SubDomain, TimeFunction, norm
import halyard.devito

class Left(SubDomain):
    name = "left"
    def define(self, dimensions):
        return {{dimensions[0]: ("left", 10), dimensions[1]: dimensions[1]}}

grid = Grid((64, 64), extent=(63, 63))
left = Left(grid=grid)
u = TimeFunction(name="u", grid=grid, space_order=2)
p = TimeFunction(name="p", grid={"grid" if CONTROL else "left"}, space_order=2)
u.data[0, 8, 30] = 1000
operator = Operator([Eq(u.forward, u + 0.2 * u.laplace), Eq(p.forward, 0.9 * p + u, subdomain=left),
                     Eq(u.forward, u.forward - 0.01 * p, subdomain=left)])
steps = []
def watch(checkpoint, step, go_on=halyard.Checkpoint.step):
    steps.append(step)
    if (halyard.incarnation(), step) == (0, 55):
        checkpoint.wait()
        if halyard.rank() == 2:
            os.kill(os.getpid(), 9)
    go_on(checkpoint, step)
halyard.Checkpoint.step = watch
with halyard.devito.checkpointed(interval_steps=10):
    operator.apply(time_M=99)
result = norm(u)
if halyard.rank() == 0:
    print("from step", steps[0], "norm", result)
''')
status, output = run(f"halyard run -n 4 --restarts 1 -- {python} layer.py", DEVITO_MPI="diag2", DEVITO_LOGGING="ERROR", TMPDIR=os.getcwd(),
                     OMPI_MCA_mpi_yield_when_idle=1)
if status or "from step" not in output:
    verdict(2, "the job failed")
verdict(*((0, "it went on from step 50") if "from step 50 " in output else (1, "the restart began again at step 0, with no word")))
