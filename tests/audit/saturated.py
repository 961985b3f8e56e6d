"""No fault at all, but one host's link carries far less than is offered. Nobody may fail, and no byte may be wrong.

It takes the options of run.py, and needs root. Times are not judged: a call to a living rank may take as long as it must."""
import sys
import time

import network
import records
import run
from job import Job

RATE, SECONDS = "30mbit", 130  # twice the start-up timeout, for which a fragment may wait here


def main():
    options = run.parse()
    network.enclose()
    job = Job(options)
    job.settle()
    job.machines[2].throttle(RATE)
    time.sleep(SECONDS)
    processes, _ = records.load([job.folder])
    violations = {told["message"] for process in processes for told in process.all("told")}
    violations |= {f"{process} saw {wrong}" for process in processes for wrong in process.all("wrong")}
    print(*sorted(violations), f"{len(processes) - job.size} ranks were replaced", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
