#!/usr/bin/python3
"""A job of four hosts has --min-hosts 2, and HALYARD_PORTS has just the ports that docs/cluster.md asks for, so no host has room for a
guest. (--max-guests 0 does the same.) The job is killed, and resumed from its directory, with saves far apart. Before its first save a host is lost.

"When a host goes and no spare is free, the others share its cells." So it must go on, on three hosts.
With CONTROL=1 the saves are close, so that the resumed job has saved before the loss."""
import time
from rig import CONTROL, HERE, Job, build, main, need, read, until, write


def scenario(folder):
    counter = build(f"{folder}/counter", read(f"{HERE}/counter.c"))

    def start(interval):
        job = Job(folder, [counter], 4, 8, options=["--min-hosts", "2", "--max-hosts", "4"], INTERVAL=interval, DIRECTORY="saved",
                  HALYARD_PORTS="20000-20003", HALYARD_STARTUP_TIMEOUT="15s")
        before = read(f"{folder}/m0.out").count("stepping")
        job.start()
        need(lambda: job.output().count("stepping") > before, 40, "the job did not start")
        time.sleep(1)
        return job
    start(20).end()
    job = start(20 if CONTROL else 100000)
    need(lambda: job.output().count("from step 0") == 1, 0, "the job did not resume")
    job.lose([3])
    until(lambda: job.output().count("stepping") > 2 or not job.running(), 60)
    write(f"{folder}/stop")
    statuses = job.wait(20)
    job.show([0])
    return statuses[0] != 0, f"after the loss of one host the statuses are {statuses}"


main(scenario)
