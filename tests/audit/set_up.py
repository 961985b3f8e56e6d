"""Ranks are killed, stopped or cut off while the job is setting up.

Each job must restart, work and end well.
It takes the options of run.py, and needs root. A round is one job for each call of the set-up."""
import pathlib
import random
import sys
import time
from signal import SIGKILL, SIGSTOP

import faults
import run
from audit_job import AuditJob
from harness import enter_private_namespaces, send_signal

STAGES = 6  # halyard_init, two allocations, two groups and the halo object


def attempt(job, stage, draws):
    """Until halyard_init has returned, silence does not count, so that stage has only kills."""
    ranks = draws.sample(range(job.size), draws.choice([1, 1, 2]))
    kind = draws.choice(["kill"] + ["stop", "cut"] * (stage > 0))
    host = ranks[0] // job.options.ranks_per_host
    ranks = job.ranks_on(host) if kind == "cut" else ranks

    def arrived():
        newest = job.tail.newest(joined=False)
        return all(rank in newest and len(newest[rank].all("setting up")) >= stage for rank in ranks)

    job.await_(arrived, f"stage {stage} of the set-up")
    time.sleep(draws.uniform(0, 0.04))
    victims = [job.tail.newest(joined=False)[rank] for rank in ranks]
    with faults.noted(job.folder, f"{kind} in set-up", ranks, "all", cut=kind == "cut",
                      in_set_up=all(victim.first("setting up") for victim in victims)):
        if kind == "cut":
            job.machines[host].filter("drop", "drop")
            time.sleep(3.5)
            job.machines[host].filter()
        else:
            send_signal([victim.pid for victim in victims], SIGKILL if kind == "kill" else SIGSTOP)
    job.settle()
    job.finish()


def main():
    options = run.parse()
    enter_private_namespaces()
    folder, draws, statuses = pathlib.Path(options.records), random.Random(options.seed), []
    options.variants.append("slow-set-up")
    for number in range(options.rounds * STAGES):
        options.records, options.teams = folder / f"job{number}", draws.choice([1, 2])
        options.seed += 1
        statuses.append(run.judged(options, lambda: attempt(AuditJob(options), number % STAGES, draws)))
    return max(statuses)


if __name__ == "__main__":
    sys.exit(main())
