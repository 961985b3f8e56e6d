"""An OpenSHMEM program loses a PE. Every other PE must print one line and exit with 1, within 3 s.

It takes the options of run.py, and needs root."""
import os
import pathlib
import random
import re
import signal
import sys
import time

import faults
import records
import run
from audit_job import AuditJob
from harness import enter_private_namespaces, send_signal
from judge import ANSWER

# Keeps what each PE printed, its exit status, and when it exited.
WRAPPER = ["sh", "-c", '"$0" "$1" 2>"$1/$HALYARD_RANK.said"; s=$?; echo $s $(date +%s.%N) >"$1/$HALYARD_RANK.exit"; exit $s']


def kill(job, rank):
    send_signal(job.pids([rank]), signal.SIGKILL)
    return [rank]


def stop(job, rank):
    send_signal(job.pids([rank]), signal.SIGSTOP)
    return [rank]


def cut(job, rank):
    """The PEs that are cut off are awake, so they too must exit in time."""
    job.machines[rank // job.options.ranks_per_host].filter("drop", "drop")
    return []


def attempt(job, harm, victim):
    job.settle()
    time.sleep(job.options.calm)
    with faults.noted(job.folder, harm.__name__, [victim], "all") as fault:
        excused = harm(job, victim)
    job.await_end()
    processes, _ = records.load([job.folder])
    violations = [f"{process} saw {wrong}" for process in processes for wrong in process.all("wrong")]
    violations += [f"host {host} exited with 0" for host, status in job.statuses().items() if status == 0]
    slowest = 0
    for rank in set(range(job.size)) - set(excused):
        said, exited = (job.folder / f"{rank}.said").read_text(), job.folder / f"{rank}.exit"
        status, at = exited.read_text().split() if exited.exists() else ("none", "inf")
        seconds = float(at) - fault["at"]
        slowest = max(slowest, seconds)
        if status != "1" or not 0 < seconds <= ANSWER or not re.fullmatch(f"halyard: PE {rank}: peer failed: .+\n", said):
            violations.append(f"PE {rank} said {said!r}, and had the status {status} after {seconds:.2f} s")
    puts = sum(phase["puts"] for process in processes for phase in process.all("phase"))
    print(f"{harm.__name__}: {puts} puts; {job.size - len(excused)} exits, the last after {slowest:.3f} s", *violations,
          sep="\n")
    return not violations


def main():
    options = run.parse(client="build/tests/bin/audit_shmem_client")
    enter_private_namespaces()
    os.environ["HALYARD_GRACE"] = "4s"
    folder, draws, passed = pathlib.Path(options.records), random.Random(options.seed), []
    for round_ in range(options.rounds):
        for harm in (kill, stop, cut):
            options.records = folder / f"{harm.__name__}{round_}"
            job = AuditJob(options, restarts=0, wrapper=WRAPPER)
            passed.append(attempt(job, harm, draws.randrange(job.size)))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
