#!/usr/bin/python3
"""No fault. The program of docs/fortran.md is given a directory, and its checkpoint of step 80 is exported. That should be the field
which the program has after 80 steps. CONTROL=1 exports that level by its own name."""
import os
import re
import numpy as np
from common import CONTROL, fortran, run, sandbox, verdict

sandbox()

with open(os.path.join(os.environ["HALYARD_SOURCE"], "docs/fortran.md")) as file:
    program = re.search(r"(?s)```fortran\n(.*?)```", file.read())[1]
fortran("wave", program.replace("interval_steps=20", "interval_steps=20, directory='saved'"))
fortran("shorter", program.replace("steps = 100", "steps = 80"))
status, printed = run("halyard run -n 2 -- ./shorter")
if status or run("halyard run -n 2 -- ./wave")[0]:
    verdict(2, "the job failed")
status, output = run(f"halyard checkpoint export saved '{'pressure[2]' if CONTROL else 'pressure'}' p.npy")
if status or "from step 80" not in output:
    verdict(2, "no export of step 80")
peak = f"{np.load('p.npy').max():.6f}"
verdict(int(peak not in printed), f"'from step 80' has a peak of {peak}, and the field after 80 steps {printed.strip()}")
