"""Trouble that is not a failure, so nobody may be evicted."""

import os
import re
import signal
import subprocess
import time

import host_faults
from check_job import CheckJob, NetworkJob
from harness import Network, expect, send_signal
from scenarios.common import FULL_QUEUE, START_SECONDS, busiest_path, repeat, saturated, scenario, start_first_contact


def _spin_on_each(cores, each):
    return [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"])
            for core in cores for _ in range(each)]


@scenario()
def calm(setting, cause="loss", seconds=30, hosts=8, ranks=64, cores=4, rate=10):
    """Trouble that is no failure. The judge is told of no fault but short pauses, so any verdict is a false one."""
    network = Network(hosts, whole_packets=cause == "loss")
    options = {"rate": rate, "bytes": "2MiB", "groups": 1}
    if cause in ("pause-1.5s", "compute-60s"):
        # Long rounds keep the others writing to a rank that computes, and to each other.
        options |= {"faults": cause, "seconds": seconds, "round": 0.5 if cause == "pause-1.5s" else seconds}
    job = CheckJob(setting, network, hosts, ranks, options)
    crowded = setting.rng.sample(sorted(os.sched_getaffinity(0)), min(cores, len(os.sched_getaffinity(0))))
    if cause == "busy-cores":
        job.prefix = ["taskset", "-c", ",".join(map(str, crowded))]
    job.start_all()

    def any_host():
        return setting.rng.randrange(hosts)

    if cause == "host-pause-1.5s":
        repeat(seconds, 1, lambda: host_faults.pause_hosts(job, cause, [any_host()], 1.5))
    elif cause == "loss":
        network.lose(5)
        time.sleep(seconds)
    elif cause == "dead-path":
        repeat(seconds, 2, lambda: network.black_hole(busiest_path(network, any_host())))
    elif cause == "saturated-link":
        with saturated(network, any_host()):
            time.sleep(seconds)
    elif cause == "full-queue":
        with saturated(network, any_host(), **FULL_QUEUE):
            time.sleep(seconds)
    elif cause == "busy-cores":
        spinners = _spin_on_each(crowded, 8)
        time.sleep(seconds)
        send_signal([spinner.pid for spinner in spinners], signal.SIGKILL)
    else:
        expect("faults" in options, f"{cause} is not a cause")

    report = job.finish(stop="faults" not in options)
    expect(len(list(job.records.rglob("*.events"))) == ranks, f"the job was restarted: {report}")
    if cause == "compute-60s":
        expect(any('"computed"' in path.read_text() for path in job.records.rglob("*.events")), "nobody computed")
    return {**report, "calm_seconds": seconds}


@scenario()
def first_contact(setting, hosts=8, ranks=32, bytes=16384, gap_ms=50):
    """Every rank puts to every other for the first time, while one host's link is full. Nobody may fail."""
    network = Network(hosts)
    finish = start_first_contact(setting, network, ranks, bytes, gap_ms)
    with saturated(network, setting.rng.randrange(hosts), **FULL_QUEUE):
        began = time.time()
        finish()
    return {"seconds": round(time.time() - began, 1)}


@scenario()
def lost_arp(setting, hosts=4):
    """Hosts that exchange only heartbeats lose every ARP packet for a while, as behind a full link. Nobody may fail."""
    network = Network(hosts)
    for host in range(hosts):  # so that the kernel forgets a neighbour in seconds
        timers = "base_reachable 1000 delay_probe 1000 retrans 100"
        network[host].output(*f"ip ntable change name arp_cache dev eth0 {timers}".split())
    finish = start_first_contact(setting, network, hosts, 8, 0)
    network.drop("ether type arp")
    time.sleep(8)
    network.heal()
    finish()
    return {}


@scenario()
def own_namespaces(setting):
    """Each rank has pids of its own, or a clock of its own, as in a container. That must cost no healthy rank."""
    network = Network(1)
    programs = setting.halyard.parents[1] / "tests/bin"
    with NetworkJob(setting, network, 1, 2) as job:
        script = f"[ $HALYARD_RANK = 0 ] || seq 50 | xargs -n 1 true; {programs}/faults_shots 1 /; exit"
        job.start(0, None, ["run", "-n", 2, "--", "unshare", "--pid", "--fork", "--kill-child", "sh", "-c", script])
        job.await_exit(START_SECONDS)
    with NetworkJob(setting, network, 1, 12) as job:
        script = f"exec unshare --time --fork --kill-child --monotonic $((HALYARD_RANK * 3600)) {programs}/faults_sides"
        job.start(0, None, ["run", "-n", 12, "--restarts", 12, "--", "sh", "-c", script])
        job.await_matches(r"incarnation 0 began", job.ranks, START_SECONDS)
        send_signal(job.launchers[0].pids_of(5), signal.SIGSTOP)
        job.await_matches(r"rank 5 incarnation 1 began", 1)
        blamed = re.findall(r"halyard: rank (\d+) .*restarting every rank", job.output())
        expect(blamed == ["5"] and "is out" not in job.output(), f"a healthy rank was lost: {job.launchers[0].log}")
    return {}
