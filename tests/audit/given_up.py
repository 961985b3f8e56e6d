"""One of four groups can never go on. The others must step, recover from a kill and finish, and the job must say so.

Also the smaller refusals of spares and drains. It takes the options of `run_stencil.py here`, and needs root."""
import copy
import json
import os
import pathlib
import random
import signal
import sys
import time

import run_stencil
from harness import TimedOut, enter_private_namespaces, send_signal, until
from stencil.history import History
from stencil.judge import Judge
from stencil.machine import Operator

GROUPS = 4
STARTUP_TIMEOUT = 10


def kill(job, rank):
    process = job.tail.newest()[rank]
    with job.operators[process.first("placed")["machine"]].noted("kill", "all", [rank]):
        send_signal([process.pid], signal.SIGKILL)
    return process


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


def out_of_restarts(job, hosts):
    rank = hosts[0] * job.options.ranks_per_host
    for _ in range(job.options.restarts):
        old = kill(job, rank)
        until(lambda: (new := job.tail.newest()[rank]).pid != old.pid and new.first("stepped"), "a replacement")
    kill(job, rank)


def doom(job, harm, draws):
    """Returns the ranks that must finish. One of them is killed before the deadline, and one after it."""
    hosts_in_group = job.options.hosts // GROUPS
    first = draws.randrange(GROUPS) * hosts_in_group
    harm(job, draws.sample(range(first, first + hosts_in_group), 2))
    healthy = [rank for rank in range(job.options.hosts * job.options.ranks_per_host)
               if not first <= rank // job.options.ranks_per_host < first + hosts_in_group]
    for wait in draws.uniform(0, 5), STARTUP_TIMEOUT + 5:
        time.sleep(wait)
        kill(job, draws.choice(healthy))
    time.sleep(5)
    send_signal([job.tail.newest()[rank].pid for rank in healthy], signal.SIGUSR1)
    job.everywhere(lambda me: me and me.await_exit("a launcher of a job that gave a rank up", 1, 60))
    return healthy


def refused_drain(job, draws):
    """There is no spare, and no host takes guests."""
    draws.choice(job.operators).drain(draws.randrange(job.options.hosts), 1)
    job.settle()
    job.everywhere(Operator.finish)
    spare = job.operators[-1]
    spare.start(None)
    spare.await_exit("a spare that finds no job", 1, STARTUP_TIMEOUT + 5)
    return list(range(job.options.hosts * job.options.ranks_per_host))


def judged(options, name, attack):
    options = copy.copy(options)
    options.records = pathlib.Path(options.records) / name
    options.records.mkdir(parents=True)
    job, healthy, violations = run_stencil.LocalJob(options), [], []
    try:
        job.start()
        job.settle()
        healthy = attack(job)
    except TimedOut as what:
        violations.append(f"Recover: {what}")
    job.close()
    history = History.load([options.records])
    history.keep_only(healthy)
    judge = Judge(history)
    verdict = judge.verdict(judge.saved, judge.answers, judge.disturbances, judge.stalls, judge.exit_statuses)
    done = {process.rank for process in history.processes if process.first("finished")}
    violations += verdict["violations"] + [f"Apart: rank {rank} did not finish" for rank in set(healthy) - done]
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
              for turn in range(options.rounds) for harm in (lost_for_good, cut_for_good, out_of_restarts)]
    passed.append(judged(options, "refused_drain", lambda job: refused_drain(job, draws)))
    return 0 if all(passed) else 1


if __name__ == "__main__":
    sys.exit(main())
