"""One part of the job stays broken, and the groups that do not need it must go on."""

import os
import re
import signal
import time

from check_job import NetworkJob
from harness import Network, expect, send_signal, until
from moving_job import MovingJob
from scenarios.common import START_SECONDS, scenario


@scenario()
def groups_apart(setting, harm="lost", kills=2):
    """The last of four groups stays broken: a host of it is `lost`, `paused`, or `cut` from its other host. Or two groups'
    hosts are `unrelated` and cut. The first group must recover from kills meanwhile, and the first three must finish."""
    network = Network(9)
    options = {"groups": 4, "rate": 40, "strip-bytes": "16K", "checkpoint-every": 20, "max-guests": 0}
    job = MovingJob(setting, network, 8, 16, options, {"HALYARD_MOVE_SLOW_HOSTS": "off"})
    for host in range(8):
        job.boot(host, host)
    job.await_running()
    for rank in range(job.ranks):
        job.await_event("saved", 0, lambda process: process.rank == rank)

    at, other = time.time(), 1 if harm == "unrelated" else 6
    if harm == "lost":
        job.power_off([7])
    elif harm == "paused":
        job.signal(signal.SIGSTOP, [7])
    else:
        network.drop(network.between([network[7]], [network[other]]), network.between([network[other]], [network[7]]))
    for _ in range(kills):
        time.sleep(setting.rng.uniform(3.5, 5))  # so that the judge has a whole window of steps between the kills
        victim = job.members()[setting.rng.randrange(4)]
        killed = time.time()
        send_signal(job.launchers[victim.machine].pids_of(victim.rank), signal.SIGKILL)
        job.record_fault("kill", "kill", killed, process=victim.identity())
        job.await_event("resumed", killed, lambda process: process.rank == victim.rank)
    job.stop()
    for rank in range(12):
        job.await_event("completed", at, lambda process: process.rank == rank)

    if harm == "lost":
        job.record_fault("host-lost-for-long", "kill", at, machines=[7])
        job.boot(8)
    elif harm == "paused":
        job.signal(signal.SIGCONT, [7])
        job.record_fault("host-paused-for-long", "pause", at, machines=[7])
    else:
        network.heal()
        job.record_fault(f"long-{harm}-pair", "cut", at, hosts=[7], others=[other])
    report = job.finish()
    expect(report["apart_checks"] >= kills + 3, f"the judge had too little to judge: {report}")
    return report


@scenario()
def apart(setting, one=4, other=7, hosts=8, ranks=16, groups=4, variant=""):
    """Two hosts stay cut from each other. A group elsewhere loses a rank and must step again, and all must finish."""
    network = Network(hosts)
    job = NetworkJob(setting, network, hosts, ranks)
    client = setting.halyard.parents[1] / "tests/bin/faults_shots"
    job.launch_all("run", "--restarts", 20, program=[client, groups, job.folder / "stop", variant])
    pids = dict(job.await_matches(r"rank (\d+) incarnation 0 steps as (\d+)", ranks, START_SECONDS))
    if variant.startswith("earlier"):
        time.sleep(1.5)  # a destruction's last notice is data too, until its acknowledgement has come
    network.drop(network.between([network[one]], [network[other]]), network.between([network[other]], [network[one]]))
    time.sleep(4)  # past the verdicts that the cut could bring
    killed = time.monotonic()
    os.kill(int(pids["1"]), signal.SIGKILL)
    job.await_matches(r"rank 1 incarnation 1 steps", 1, 30)
    seconds = time.monotonic() - killed
    expect(seconds < 5, f"the group stepped again after {seconds:.1f} s")
    (job.folder / "stop").touch()
    job.await_matches(r"rank \d+ finalized", ranks, 30)
    job.await_exit(30)
    expect(job.output().count("incarnation 1 steps") == 1, f"a healthy rank was replaced:\n{job.output()}")
    return {"seconds_to_step_again": seconds, "ranks_replaced": job.output().count("replacing it")}


@scenario()
def cut_at_a_destruction(setting, variant="earlier-group"):
    """Two hosts are cut from each other as soon as their ranks have destroyed the groups that they shared."""
    network = Network(8)
    job = NetworkJob(setting, network, 8, 16)
    client = setting.halyard.parents[1] / "tests/bin/faults_shots"
    job.launch_all("run", "--restarts", 20, program=[client, 4, job.folder / "stop", variant])
    until(lambda: job.output().count("incarnation 0 steps") == 16, "every rank's first step", START_SECONDS, interval=0.001)
    network.drop(network.between([network[2]], [network[5]]), network.between([network[5]], [network[2]]))
    time.sleep(6)  # past the verdicts that the cut could bring
    expect("replacing it" not in job.output(), f"a healthy rank was replaced:\n{job.output()}")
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


@scenario()
def group_stays_cut(setting, way="both", startup_seconds=12):
    """A group's two hosts stay cut from each other. It is given up after one start-up timeout, however many restarts
    are left, so the groups that have finished do not wait in halyard_finalize for longer than that."""
    _, job = _cut_last_group(setting, way, 1000, startup_seconds)
    cut = time.monotonic()
    job.await_matches("is evicted", 1, 10)
    (job.folder / "stop").touch()
    job.await_exit(startup_seconds + 15, success=False)
    expect(len(re.findall(r"rank \d+ finished", job.output())) == 12, job.output())
    for launcher in job.launchers.values():
        expect(re.search(r"lost ranks? 1[2-5].*could not reach its group", launcher.out.splitlines()[-1]), job.output())
    return {"seconds_to_end": time.monotonic() - cut}


@scenario()
def group_cut_heals(setting):
    """While a group's two hosts are cut from each other, each of its recoveries is answered, and uses no restart."""
    network, job = _cut_last_group(setting, "both", 2, 60)
    job.await_matches(r"rank 14 .*(replacing it|trying again)", 3, 20)
    network.heal()
    job.await_matches(r"rank 14 incarnation [1-9]\d* steps", 1, 30)
    (job.folder / "stop").touch()
    job.await_exit(30)
    return {}


@scenario()
def only_group_cut_for_long(setting):
    """With no other group to wait for it, a group that is cut for longer than the start-up timeout is not given up."""
    network, job = _cut_last_group(setting, "both", 1000, 8, groups=1)
    job.await_matches(r"rank 14 .*replacing it", 2, 30)
    network.heal()
    job.await_matches(r"rank 14 incarnation [1-9]\d* steps", 1, 30)
    (job.folder / "stop").touch()
    job.await_exit(30)
    return {}
