"""A whole machine pauses for 1.5 s, kernel and all, while its link or another's is full. Nobody may fail.

It takes run.py's options but --kinds, and needs root. Each round is one pause. The first comes 1 to 3 s after the cap.
With --early, each has a cap of its own and comes 0.1 to 2 s into it, of which the first few tenths are not promised."""
import os
import random
import sys
import time
from signal import SIGCONT, SIGSTOP

import faults
import full_link
from audit_job import AuditJob
from harness import send_signal

FULL, PAUSE = 2, 1.5  # the host whose link is full, and seconds


def pause(job, host):
    """Returns how long it lasted, at most."""
    pids, machine = job.everything_on(host), job.machines[host]
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))  # or a crowd of ranks makes it last 1.6 s
    began = time.time()
    machine.plug(False)
    plugging = time.time() - began
    send_signal(pids, SIGSTOP)
    time.sleep(max(0, began + PAUSE - plugging - time.time()))
    machine.plug(True)
    send_signal(pids, SIGCONT)
    lasted = time.time() - began
    os.sched_setscheduler(0, os.SCHED_OTHER, os.sched_param(0))
    return lasted


def deal(options):
    draws, job = random.Random(options.seed), AuditJob(options)

    def strike(after):
        time.sleep(after)
        host = draws.choice([FULL, draws.randrange(options.hosts)])
        with faults.noted(job.folder, "machine's short pause", job.ranks_on(host), "none"):
            print(f"{time.time():.2f} host {host} paused for {pause(job, host):.3f} s", flush=True)
        time.sleep(2)

    job.settle()
    for _ in range(options.rounds if options.early else 1):
        with full_link.filled(job, FULL):
            if options.early:
                strike(draws.uniform(*full_link.EARLY))
            else:
                for _ in range(options.rounds):
                    strike(draws.uniform(1, 3))
            time.sleep(5)  # for a late verdict
    job.finish()


if __name__ == "__main__":
    sys.exit(full_link.main(deal))
