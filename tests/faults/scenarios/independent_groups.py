"""One part of the job stays broken, and the groups that do not need it must go on. With restarts, all must finish."""

import os
import re
import signal
import time
from collections import Counter

from check_job import NetworkJob, expect_clean
from harness import Network, expect, until
from moving_job import MovingJob
from scenarios.common import PAST_A_VERDICT, START_SECONDS, scenario


@scenario(relays=False)
def groups_apart(setting, harm="lost", seconds=10):
    """In a job without restarts, the last of four groups is broken: a host of it is `lost`, `paused`, or `cut` from its
    other host. Or two groups' hosts are `unrelated` and cut. The first three groups must go on, and finish."""
    network = Network(8)
    options = {"groups": 4, "rate": 40, "strip-bytes": "16K", "checkpoint-every": 20, "restarts": 0}
    job = MovingJob(setting, network, 8, 16, options, {"HALYARD_GRACE": "100s"}).start_all()
    for rank in range(job.ranks):
        job.await_event("saved", 0, lambda process: process.rank == rank)

    at, other = time.time(), 1 if harm == "unrelated" else 6
    if harm == "lost":
        job.power_off([7])
    elif harm == "paused":
        job.signal(signal.SIGSTOP, [7])
    else:
        network.drop(network.between([network[7]], [network[other]]), network.between([network[other]], [network[7]]))
    time.sleep(seconds)
    job.stop()
    for rank in range(12):
        job.await_event("completed", at, lambda process: process.rank == rank)

    if harm == "lost":
        job.record_fault("host-lost-for-long", "kill", at, machines=[7])
    elif harm == "paused":
        job.signal(signal.SIGCONT, [7])
        job.record_fault("host-paused-for-long", "pause", at, machines=[7])
    else:
        network.heal()
        job.record_fault(f"long-{harm}-pair", "cut", at, hosts=[7], others=[other])
    job.await_exit(100, success=harm == "unrelated")
    report = expect_clean(job.judge())
    expect(report["apart_checks"] >= 9, f"the judge had too little to judge: {report}")
    return report


@scenario()
def apart(setting, one=4, other=7, hosts=8, ranks=16, groups=4, variant="", relay="on"):
    """Two hosts stay cut from each other. That fails nobody. A rank elsewhere is killed, and the job must step again and finish."""
    network = Network(hosts)
    job = NetworkJob(setting, network, hosts, ranks, {"HALYARD_RELAY": relay})
    client = setting.halyard.parents[1] / "tests/bin/faults_shots"
    job.launch_all("run", "--restarts", 20, program=[client, groups, job.folder / "stop", variant])
    pids = dict(job.await_matches(r"rank (\d+) incarnation 0 steps as (\d+)", ranks, START_SECONDS))
    if variant.startswith("earlier"):
        time.sleep(1.5)  # a destruction's last notice is data too, until its acknowledgement has come
    cut = network.between([network[one]], [network[other]]), network.between([network[other]], [network[one]])
    network.drop(*cut, *job.to_relays())  # until the restart, the two hosts must not need each other at all
    time.sleep(4)  # past the verdicts that the cut could bring
    expect("restarting" not in job.output(), f"the cut alone restarted the job:\n{job.output()}")
    network.heal(*cut)
    killed = time.monotonic()
    os.kill(int(pids["1"]), signal.SIGKILL)
    job.await_matches(r"rank 1 incarnation [1-9] steps", 1, 30)
    seconds = time.monotonic() - killed
    (job.folder / "stop").touch()
    job.await_matches(r"rank \d+ finalized", ranks, 30)
    job.await_exit(30)
    expect(seconds < 5, f"the group stepped again after {seconds:.1f} s")
    expect(job.launchers[0].out.count("restarting") == 1, f"the job restarted more than once:\n{job.output()}")
    return {"seconds_to_step_again": seconds}


@scenario(relays=False)
def cut_at_a_destruction(setting, variant="earlier-group"):
    """Two hosts are cut from each other as soon as their ranks have destroyed the groups that they shared."""
    network = Network(8)
    job = NetworkJob(setting, network, 8, 16)
    client = setting.halyard.parents[1] / "tests/bin/faults_shots"
    job.launch_all("run", "--restarts", 20, program=[client, 4, job.folder / "stop", variant])
    until(lambda: job.output().count("incarnation 0 steps") == 16, "every rank's first step", START_SECONDS, interval=0.001)
    network.drop(network.between([network[2]], [network[5]]), network.between([network[5]], [network[2]]))
    time.sleep(6)  # past the verdicts that the cut could bring
    expect("restarting" not in job.output(), f"the cut restarted the job:\n{job.output()}")
    return {}


def _cut_last_group(setting, way, restarts, startup_seconds, groups=4):
    """Starts a job on eight hosts, and cuts the last group's first host from its last: `both` ways, `up` or `down`."""
    network = Network(8)
    job = NetworkJob(setting, network, 8, 16)
    job.environment["HALYARD_STARTUP_TIMEOUT"] = f"{startup_seconds}s"
    client = setting.halyard.parents[1] / "tests/bin/faults_shots"
    job.launch_all("run", "--restarts", restarts, program=[client, groups, job.folder / "stop"])
    job.await_matches(r"incarnation 0 steps", 16, START_SECONDS)
    first, last = [network[8 - 8 // groups]], [network[7]]
    up, down = network.between(first, last), network.between(last, first)
    network.drop(*{"both": [up, down], "up": [up], "down": [down]}[way])
    return network, job


def _await_steps_and_finish(job, least_incarnation, seconds):
    def is_stepping():
        counts = Counter(map(int, re.findall(r"incarnation (\d+) steps", job.output())))
        return max(counts) >= least_incarnation and counts[max(counts)] == job.ranks
    deadline = time.monotonic() + seconds
    until(is_stepping, lambda: f"every rank to step again:\n{job.output()}", seconds, interval=0.1)
    (job.folder / "stop").touch()
    job.await_exit(deadline - time.monotonic())


def _finish_with_no_restart(job: NetworkJob) -> dict:
    time.sleep(PAST_A_VERDICT)
    _await_steps_and_finish(job, 0, 30)
    expect("restarting" not in job.output(), f"the cut restarted the job:\n{job.output()}")
    return {}


@scenario(relays=False)
def group_stays_cut(setting, way="both", startup_seconds=12):
    """A group's two hosts stay cut from each other. The job must not restart for ever, but move one end, and finish."""
    _, job = _cut_last_group(setting, way, 1000, startup_seconds)
    if setting.relays:
        return _finish_with_no_restart(job)
    cut = time.monotonic()
    job.await_matches("is evicted", 1, 10)
    _await_steps_and_finish(job, 1, startup_seconds + 15)
    return {"seconds_to_end": time.monotonic() - cut}


@scenario(relays=False)
def group_cut_heals(setting):
    """A group's two hosts are cut from each other through two restarts, which are all that the job has."""
    network, job = _cut_last_group(setting, "both", 2, 60)
    until(lambda: job.launchers[0].out.count("restarting") == 2, lambda: f"two restarts:\n{job.output()}", 20)
    network.heal()
    _await_steps_and_finish(job, 2, 60)
    return {}


@scenario(relays=False)
def only_group_cut_for_long(setting):
    """Two hosts of the job's only group stay cut from each other, and the start-up timeout is short. It must finish."""
    _, job = _cut_last_group(setting, "both", 1000, 8, groups=1)
    if setting.relays:
        return _finish_with_no_restart(job)
    _await_steps_and_finish(job, 1, 60)
    return {}


@scenario()
def relayed_group_outlives_the_others(setting) -> dict:
    """With no restarts, a pair works through a relay, and every other host loses its rank. The pair must finish."""
    network = Network(4)
    with NetworkJob(setting, network, 4, 4) as job:
        job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_shots", 2, job.folder / "stop"])
        pids = dict(job.await_matches(r"rank (\d+) incarnation 0 steps as (\d+)", 4, START_SECONDS))
        network.drop(network.between([network[2]], [network[3]]), network.between([network[3]], [network[2]]))
        time.sleep(3)
        os.kill(int(pids["0"]), signal.SIGKILL)
        time.sleep(5)  # past the verdicts that the loss of the relays would bring
        (job.folder / "stop").touch()
        job.await_exit(30, success=False)
        expect(job.output().count(" finished") == 2, f"the pair did not finish:{job}")
    return {}
