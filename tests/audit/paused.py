"""A whole machine pauses for 1.5 s, kernel and all, while its link or another's is full. Nobody may fail.

It takes the options of run.py, and needs root. Each round is one pause. The link is freed after one that cost ranks."""
import random
import sys
import time
from signal import SIGCONT, SIGSTOP

import network
import run
from job import Job, send

RATE, PAUSE = "30mbit", 1.5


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


def told(job):
    return {event["message"] for process in job.tail.newest().values() for event in process.all("told", "out")
            if "message" in event}


def main():
    options = run.parse()
    network.enclose()
    draws, job = random.Random(options.seed), Job(options)
    job.settle()
    full, costly, known = job.machines[2], 0, set()
    full.throttle(RATE)
    for _ in range(options.rounds):
        time.sleep(draws.uniform(1, 3))
        host = draws.choice([2, draws.randrange(options.hosts)])
        print(f"{time.time():.2f} host {host} paused for {pause(job, host):.3f} s", flush=True)
        time.sleep(2)
        if news := told(job) - known:
            costly += 1
            print(*sorted(news), sep="\n", flush=True)
            full.release()
            job.settle()
            known |= news | told(job)
            full.throttle(RATE)
    print(f"{costly} of {options.rounds} pauses cost ranks")
    return 1 if costly else 0


if __name__ == "__main__":
    sys.exit(main())
