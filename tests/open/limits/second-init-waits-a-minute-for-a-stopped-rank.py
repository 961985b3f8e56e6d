#!/usr/bin/python3
"""A rank is stopped while it waits inside its second halyard_init. CONTROL=1: inside its first."""
import os
import signal
import time
from hosts import Job, main, make_machines, now, wait


def scenario():
    make_machines(3)
    job = Job(3, 3, ["./program"], [])
    for m in range(3):
        job.launch(m, m, MACHINE=str(m))
    job.expect("between", 3)
    time.sleep(1)  # it is in halyard_init, where it waits for the others
    os.kill(int(job.lines("between 2")[0].split()[2]), signal.SIGSTOP)
    began = now()
    open("go", "w").close()
    wait(lambda: len(job.lines("told")) >= 2, float(os.environ.get("PATIENCE", 10)))
    took = now() - began
    told = job.lines("told")
    return took < float(os.environ.get("LIMIT", 3)), f"{len(told)} of 2 callers of halyard_init had an answer {took:.1f} s after the stop {told[:1]}"


main("joins_twice.c", scenario)
