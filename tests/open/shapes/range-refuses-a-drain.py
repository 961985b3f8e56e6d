#!/usr/bin/python3
"""A job of four hosts has --min-hosts 2, and has saved. HALYARD_PORTS has just the ports that docs/cluster.md asks for, so no host has room
for a guest. (--max-guests 0 does the same.) `halyard drain 3` must succeed, since the job can shrink, as it does for a notice or a loss.
With CONTROL=1 the host gets a notice instead."""
import signal
import time
from rig import CONTROL, HERE, Job, build, main, need, read, send, until


def scenario(folder):
    job = Job(folder, [build(f"{folder}/counter", read(f"{HERE}/counter.c"))], 4, 8, options=["--min-hosts", "2", "--max-hosts", "4"],
              HALYARD_PORTS="20000-20003").start()
    need(lambda: "stepping" in job.output(), 40, "the job did not start")
    time.sleep(1)
    status, words = send([job.launchers[3].pid], signal.SIGTERM) or (0, "a notice") if CONTROL else job.command("drain", 3)
    has_shrunk = status == 0 and until(lambda: "stepping on 6 ranks" in job.output(), 30)
    job.show([0])
    return not has_shrunk, f"{words}: the job has {'' if has_shrunk else 'not '}shrunk"


main(scenario)
