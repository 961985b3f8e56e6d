"""Cuts that could leave the job running on both of their sides."""

import re
import signal
import time

from check_job import NetworkJob
from harness import Network, expect, send_signal, until
from scenarios.common import START_SECONDS, scenario


def _times(job, event):
    """By rank and incarnation, the latest."""
    return {(int(rank), int(incarnation)): float(at)
            for rank, incarnation, at in re.findall(rf"rank (\d+) incarnation (\d+) {event} at ([\d.]+)", job.output())}


@scenario()
def cut_in_stages(setting, hosts=3, ranks=5, gap=1.75, relay="off"):
    """The first hosts, a minority, lose half of the others, and `gap` seconds later the rest."""
    network = Network(hosts)
    minority = range((hosts - 1) // 2)
    stages = range(len(minority), (hosts + len(minority)) // 2), range((hosts + len(minority)) // 2, hosts)
    job = NetworkJob(setting, network, hosts, ranks, {"HALYARD_RELAY": relay})
    job.launch_all("run", "--restarts", ranks, program=[setting.halyard.parents[1] / "tests/bin/faults_sides"])
    job.await_matches(r"incarnation 0 began", ranks, START_SECONDS)
    time.sleep(0.5)
    for others, pause in zip(stages, (gap, 0)):
        sides = job.machines_of(minority), job.machines_of(others)
        network.drop(network.between(*sides), network.between(*reversed(sides)))
        time.sleep(pause)

    def went_on():
        began = _times(job, "began")
        newest = max(incarnation for _, incarnation in began)
        return newest > 0 and all((rank, newest) in began for rank in range(ranks))

    until(went_on, lambda: f"the majority to take over: {job}", 40, interval=0.1)
    time.sleep(0.5)  # for a rank that still acts to say so
    began, acted = _times(job, "began"), _times(job, "acted")
    for (rank, incarnation), last in acted.items():
        expect(all(last < at for (_, later), at in began.items() if later > incarnation),
               f"rank {rank} of incarnation {incarnation} acted at {last}, after a later one had begun: {began}")
    job.close()
    return {"incarnations": len({incarnation for _, incarnation in began})}


@scenario()
def first_cause(setting, hosts: int = 3, ranks: int = 6, lost: int = 1, restarts: int = 0, fault: str = "cut", step_ms: int = 1000,
                second: str = "none") -> dict:
    """The last hosts are `cut` off or `paused`. The survivors exit at their first error, which must name a rank there.

    As a `second` fault, host 0 can be `paused` or `deaf` for 1.4 s, around the verdict.
    """
    network = Network(hosts)
    with NetworkJob(setting, network, hosts, ranks) as job:
        job.launch_all("run", "--restarts", restarts, program=[setting.halyard.parents[1] / "tests/bin/faults_late_caller", step_ms])
        job.await_matches("started", ranks, START_SECONDS)
        time.sleep(setting.rng.uniform(0.5, 1.5))
        survivors = ranks // hosts * (hosts - lost)
        cuts = [network.between(network[-lost:], None), network.between(None, network[-lost:])] if fault == "cut" else []
        network.heal(*cuts)
        for rank in range(survivors, ranks) if fault == "paused" else ():
            job.pause(rank)
        time.sleep(setting.rng.uniform(1.8, 2))
        pids = [job.pid_of(rank) for rank in range(ranks // hosts)] if second == "paused" else []
        send_signal(pids, signal.SIGSTOP)
        if second == "deaf":
            network.drop(network.between(None, [network[0]]))
        time.sleep(1.4)
        send_signal(pids, signal.SIGCONT)
        network.heal(*cuts)
        told = [job.await_matches(rf"rank {rank} is told: (.*)\n", 1, 10)[0] for rank in range(survivors)]
        for error in told:
            expect(int(re.search(r"rank (\d+)", error)[1]) >= survivors and "majority" not in error, f"a wrong cause: {told}")
    return {}


@scenario()
def crash_and_then_a_cut(setting) -> dict:
    """While rank 0 computes, rank 5 crashes and a cut takes the majority of those that are left. It must be told of the crash."""
    network = Network(3)
    with NetworkJob(setting, network, 3, 6) as job:
        job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_late_caller", 6000])
        job.await_matches("started", job.ranks, START_SECONDS)
        time.sleep(1)
        network.isolate([network[1]])
        job.kill(5)
        [error] = job.await_matches(r"rank 0 is told: (.*)\n", 1, 20)
        expect("rank 5 (incarnation 0) exited" in error, f"a wrong cause: {error}")
    return {}


@scenario()
def crash_in_init(setting, jobs: int = 60) -> dict:
    """Rank 5 crashes inside halyard_init, and others exit on hearing of it. That call must name none of those."""
    network = Network(1)
    wrong = 0
    for _ in range(jobs):
        with NetworkJob(setting, network, 1, 12) as job:
            job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_dies_in_init", setting.rng.randrange(2000)])
            job.await_exit(30, success=False)
            wrong += bool(set(re.findall(r"told peer failed: rank (\d+)", job.output())) - {"5"})
    expect(wrong == 0, f"a wrong cause, in {wrong} jobs")
    return {}
