"""Faults that a job cannot outlive. Everyone must still be told in time, nobody may carry on, and it must end.

It takes the options of run.py, and needs root."""
import os
import pathlib
import signal
import sys
import time

import faults
import records
import run
from audit_job import AuditJob
from harness import enter_private_namespaces, send_signal
from judge import Judge

# A job that ends does not recover, and loses ranks that no fault hit.
EXPECTED = ("Recover", "No false failure")


def halves(job):
    """Neither half has a majority. Each is cut off for good."""
    hosts = list(range(job.options.hosts))
    sides = hosts[::2], hosts[1::2]
    with faults.noted(job.folder, "halves", job.ranks_on(*hosts), "all", cut=True):
        for side, others in (sides, reversed(sides)):
            addresses = ",".join(job.machines[other].address for other in others)
            for host in side:
                job.machines[host].filter(f"ip saddr {{ {addresses} }} drop")


def no_restarts(job):
    with faults.noted(job.folder, "kill with no restarts", [1], "all"):
        send_signal(job.pids([1]), signal.SIGKILL)


def lost_for_good(job):
    """Nobody starts the rendezvous's host again, and the survivors may not take its ranks."""
    with faults.noted(job.folder, "lost host", job.ranks_on(0), "all"):
        send_signal(job.everything_on(0), signal.SIGKILL)


def attempt(job, ending):
    job.settle()
    began = time.time()
    ending(job)
    job.await_end()
    processes, noted = records.load([job.folder])
    verdict = Judge(processes, noted).verdict()
    violations = [text for text in verdict["violations"] if not text.startswith(EXPECTED)]
    violations += [f"{process} carried on" for process in processes if process.first("running", began)]
    violations += [f"host {host} exited with 0" for host, status in job.statuses().items() if status == 0]
    print(f"{ending.__name__}: ended after {time.time() - began:.1f} s; {verdict['worst_s']}", *violations, sep="\n")
    return not violations


def main():
    options = run.parse()
    enter_private_namespaces()
    os.environ |= {"HALYARD_STARTUP_TIMEOUT": "8s", "HALYARD_REJOIN_TIMEOUT": "8s", "HALYARD_GRACE": "4s"}
    folder, passed = pathlib.Path(options.records), []
    for ending in (halves, no_restarts, lost_for_good):
        options.records, options.teams = folder / ending.__name__, 1
        job = AuditJob(options, restarts=0 if ending is no_restarts else 100)
        passed.append(attempt(job, ending))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
