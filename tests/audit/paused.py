"""A whole machine pauses for 1.5 s, kernel and all, while its link or another's is full. Nobody may fail.

It takes run.py's options but --kinds, and needs root. Each round is one pause. The first comes 1 to 3 s after the cap,
so it may find the job not yet wary, which is more than the documents promise."""
import random
import sys
import time
from signal import SIGCONT, SIGSTOP

import faults
import full_link
import run
from job import Job, send

FULL, PAUSE = 2, 1.5  # the host whose link is full, and seconds


def pause(job, host):
    """Returns how long it lasted, at most."""
    pids, machine = job.everything_on(host), job.machines[host]
    began = time.time()
    machine.plug(False)
    plugging = time.time() - began
    send(SIGSTOP, pids)
    time.sleep(max(0, began + PAUSE - plugging - time.time()))
    machine.plug(True)
    send(SIGCONT, pids)
    return time.time() - began


def deal(options):
    draws, job = random.Random(options.seed), Job(options)
    job.settle()
    with full_link.filled(job, FULL):
        for _ in range(options.rounds):
            time.sleep(draws.uniform(1, 3))
            host = draws.choice([FULL, draws.randrange(options.hosts)])
            with faults.noted(job.folder, "machine's short pause", job.ranks_on(host), "none"):
                print(f"{time.time():.2f} host {host} paused for {pause(job, host):.3f} s", flush=True)
            time.sleep(2)
        time.sleep(5)  # for a late verdict
    job.finish()


if __name__ == "__main__":
    sys.exit(run.main(deal))
