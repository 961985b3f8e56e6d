"""A job of four groups can never go on. Every launcher must end, and say so.

Also the smaller refusals of spares and drains. It takes the options of `run_stencil.py here`, and needs root."""
import copy
import json
import os
import pathlib
import random
import sys
import time

import run_stencil
from harness import TimedOut, enter_private_namespaces
from stencil.history import History
from stencil.judge import Judge
from stencil.machine import Operator

GROUPS = 4
STARTUP_TIMEOUT = 10


def lost_for_good(job, hosts):
    me = job.operators[hosts[0]]
    with me.noted("host lost for good", "all") as fault:
        job.machines[hosts[0]].plug(False)
        me.kill()
        fault["until"] = time.time() + 1000
    job.operators[hosts[0]] = None


def cut_for_good(job, hosts):
    for host, other in hosts, reversed(hosts):
        with job.operators[host].noted("cut pair", "any", cut=True, other=other, until=time.time() + 1000):
            job.operators[host].block([other])


def doom(job, harm, draws):
    hosts_in_group = job.options.hosts // GROUPS
    first = draws.randrange(GROUPS) * hosts_in_group
    harm(job, draws.sample(range(first, first + hosts_in_group), 2))
    job.everywhere(lambda me: me and me.await_exit("a launcher of a job that cannot go on", 1, 60))


def refused_drain(job, draws):
    """There is no spare, and no host takes guests."""
    draws.choice(job.operators).drain(draws.randrange(job.options.hosts), 1)
    job.settle()
    job.everywhere(Operator.finish)
    spare = job.operators[-1]
    spare.start(None)
    spare.await_exit("a spare that finds no job", 1, STARTUP_TIMEOUT + 5)


def judged(options, name, attack):
    options = copy.copy(options)
    options.records = pathlib.Path(options.records) / name
    options.records.mkdir(parents=True)
    job, violations = run_stencil.LocalJob(options), []
    try:
        job.start()
        job.settle()
        attack(job)
    except TimedOut as what:
        violations.append(f"Recover: {what}")
    job.close()
    history = History.load([options.records])
    judge = Judge(history)
    verdict = judge.verdict(judge.saved, judge.answers, judge.disturbances, judge.stalls, judge.exit_statuses)
    violations += verdict["violations"]
    print(name, *violations[:20], json.dumps(verdict | {"violations": len(violations)}), sep="\n", flush=True)
    return not violations


def main():
    parser = run_stencil.parser_for()
    parser.set_defaults(hosts=2 * GROUPS, spares=0, max_guests=0, restarts=3)
    options = parser.parse_args(["here", *sys.argv[1:]])
    options.arguments += [f"groups={GROUPS}", f"seed={options.seed}"]
    enter_private_namespaces()
    os.environ["HALYARD_STARTUP_TIMEOUT"] = f"{STARTUP_TIMEOUT}s"
    draws = random.Random(options.seed)
    passed = [judged(options, f"{harm.__name__}{turn}", lambda job: doom(job, harm, draws))
              for turn in range(options.rounds) for harm in (lost_for_good, cut_for_good)]
    passed.append(judged(options, "refused_drain", lambda job: refused_drain(job, draws)))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
