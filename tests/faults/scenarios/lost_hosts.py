"""Whole hosts are lost, paused or drained, or lose power."""

import signal
import sys
import time

import host_faults
import spare_faults
from check_job import CheckJob, expect_clean
from disk import Disk
from harness import Network, expect, until
from moving_job import MovingJob
from scenarios.common import expect_answers, scenario


@scenario()
def hosts(setting, kinds=",".join(host_faults.KINDS), rounds=1, hosts=8, ranks=16, groups=1, rate=40,
          bytes="2MiB", impair=""):
    """Cuts, lost hosts and paused hosts, with the job coming back after each."""
    options = {"rate": rate, "bytes": bytes, "groups": groups}
    deck = kinds.split(",") * rounds
    environment = {"HALYARD_IMPAIR": impair, "HALYARD_RELAY": "off" if host_faults.PARTIAL_CUTS.intersection(deck) else "on"}
    job = CheckJob(setting, Network(hosts + 1), hosts, ranks, options, environment).start_all()
    setting.rng.shuffle(deck)
    for kind in deck:
        time.sleep(setting.rng.uniform(0.3, 0.8))
        host_faults.KINDS[kind](job, setting.rng)
        job.await_running()
    time.sleep(1)
    return expect_answers(job.finish())


@scenario()
def spares(setting, kinds=",".join(spare_faults.KINDS), rounds=1, hosts=7, spares=3, ranks=14, groups=1, rate=40,
           state="2MiB", every=40, megabits=400, compress="on", loss=0.0, impair=""):
    """Hosts are lost, paused, cut off and drained while the stencil load runs, and spares take their ranks."""
    network = Network(hosts + spares)
    for machine in network:  # so that a save, a restore and a rebuild each last long enough to be hit
        machine.throttle(f"{megabits}mbit")
        machine.add_firewall(loss)
    options = {"groups": groups, "rate": rate, "strip-bytes": "16K", "state-bytes": state, "checkpoint-every": every}
    # A move that no fault explains would be a false failure, and on a shared machine any host can seem slow.
    settings = {"HALYARD_COMPRESS": compress, "HALYARD_MOVE_SLOW_HOSTS": "off", "HALYARD_IMPAIR": impair}
    job = MovingJob(setting, network, hosts, ranks, options, settings).start_all()
    deck = kinds.split(",") * rounds
    setting.rng.shuffle(deck)
    for kind in deck:
        began = time.time()
        for rank in range(ranks):  # losses count together until the redundancy has been rebuilt
            job.await_event("saved", began, lambda process: process.rank == rank)
        time.sleep(setting.rng.uniform(0, 1))
        print(f"{time.time():.2f} {kind}", file=sys.stderr, flush=True)
        spare_faults.KINDS[kind](job, setting.rng)
    report = job.finish()
    counters = report["counters"]
    expect(compress != "on" or counters["compressed_bytes"] < counters["compressible_bytes"], "nothing was compressed")
    expect((counters["strips_refetched"] > 0) == ("history" in impair), f"{counters['strips_refetched']} strips were refetched")
    return report


@scenario()
def power_loss(setting, rounds=3, hosts=3, ranks=6):
    """The whole job and its disk lose power while a checkpoint is written. The next job must resume, whole, from one
    that is no older than any that was reported saved."""
    network, disk = Network(hosts), Disk(setting.folder)
    options = {"groups": 1, "rate": 100, "strip-bytes": "4K", "checkpoint-every": 10, "checkpoint-dir": disk.path / "saved"}
    saved, answers = 0, []
    for last in [False] * rounds + [True]:
        job = MovingJob(setting, network, hosts, ranks, options).start_all()
        resumed = {process.steps["restored"] for process in job.members().values()}
        expect(min(resumed) >= saved, f"step {saved} was reported saved, but the next job resumed from {resumed}")
        if last:
            return {**job.finish(), "answers": answers}
        job.await_event("saved", time.time())
        job.await_event("saving", time.time())
        time.sleep(setting.rng.uniform(0, 0.03))
        at = time.time()
        job.signal(signal.SIGSTOP, range(hosts))
        disk.lose_power()
        job.signal(signal.SIGKILL, range(hosts))
        job.record_fault("power-loss", "kill", at, machines=range(hosts))
        until(lambda: not network.processes(network), "the job's processes to go")
        job.close()
        disk.restart()
        answers += expect_clean(job.judge())["answers"]
        saved = max(process.steps.get("saved", 0) for process in job.read_records())
