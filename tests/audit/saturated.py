"""No fault at all, but one host's link carries far less than is offered. Nobody may fail, and no byte may be wrong.

It takes the options of run.py, and needs root. Times are not judged: a call to a living rank may take as long as it must."""
import sys
import time

import records
import run
from audit_job import FULL_LINK, AuditJob
from harness import enter_private_namespaces

SECONDS = 130  # twice the start-up timeout, for which a fragment may wait here


def main():
    options = run.parse()
    enter_private_namespaces()
    job = AuditJob(options)
    job.settle()
    job.machines[2].throttle(**FULL_LINK)
    time.sleep(SECONDS)
    processes, _ = records.load([job.folder])
    violations = {told["message"] for process in processes for told in process.all("told")}
    violations |= {f"{process} saw {wrong}" for process in processes for wrong in process.all("wrong")}
    print(*sorted(violations), f"{len(processes) - job.size} ranks were replaced", sep="\n")
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
