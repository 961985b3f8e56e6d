"""Faults that strike whole hosts. Each is undone, and is written down for the judge.

A fault's time is read before it is applied, so any delay in applying it counts against the library.
"""

import contextlib
import signal
import time
from pathlib import Path

from harness import TimedOut, expect, send_signal, sleep_until, until

CUT_SECONDS = 3.3


def _victims(job, rng):
    """A few hosts of a large job, and one of a small one."""
    return sorted(rng.sample(range(job.hosts), max(1, job.hosts // 10)))


def _cut(job, name, hosts, others=(), outward=True, inward=True, seconds=CUT_SECONDS):
    near, far = job.machines_of(hosts), job.machines_of(others)
    matches = [job.network.between(near, far)] * outward + [job.network.between(far, near)] * inward
    at = time.time()
    job.network.drop(*matches)
    time.sleep(seconds)
    job.network.heal()
    job.record_fault(name, "cut", at, time.time(), hosts, others)


def silent_cut(job, rng):
    _cut(job, "silent-cut", _victims(job, rng))


def mute_host(job, rng):
    _cut(job, "mute-host", _victims(job, rng), inward=False)


def deaf_host(job, rng):
    _cut(job, "deaf-host", _victims(job, rng), outward=False)


def brief_cut(job, rng):
    """It heals while the verdict is in the making. The host may be lost or not, but no other may."""
    outward, inward = rng.choice([(True, True), (True, False), (False, True)])
    _cut(job, "brief-cut", _victims(job, rng), outward=outward, inward=inward, seconds=rng.uniform(1.2, 2.8))
    time.sleep(3)


def half_deaf_host(job, rng):
    """It hears only half of the others, and must take none of them with it."""
    host = rng.randrange(job.hosts)
    # A neighbour is among the unheard, so that the cut comes between ranks that need each other.
    neighbour = host ^ 1
    rest = [other for other in range(job.hosts) if other not in (host, neighbour)]
    unheard = [neighbour, *rng.sample(rest, job.hosts // 2 - 1)]
    at = time.time()
    job.network.drop(job.network.between(job.machines_of(unheard), job.machines_of([host])))
    time.sleep(CUT_SECONDS)
    job.network.heal()
    job.record_fault("half-deaf-host", "cut", at, time.time(), [host], unheard, others_may_fail=False)


def cut_between_two(job, rng):
    """Neighbours, whose ranks exchange data. Sometimes it is cut one way only."""
    host = rng.randrange(job.hosts)
    _cut(job, "cut-between-two", [host], [host ^ 1], inward=rng.random() < 0.7)


def even_split(job, rng):
    hosts = rng.sample(range(job.hosts), job.hosts)
    _cut(job, "even-split", hosts[:job.hosts // 2], hosts[job.hosts // 2:])


def _cut_two(job, rng, name, gap):
    """Both are in one group, or the second cut would find its own group running."""
    span = job.hosts // job.options["groups"]
    first = span * rng.randrange(job.options["groups"])
    hosts = rng.sample(range(first, first + span), 2)
    times = []
    for host, wait in zip(hosts, (gap, CUT_SECONDS)):
        times.append(time.time())
        job.network.isolate(job.machines_of([host]))
        time.sleep(wait)
    job.network.heal()
    for each, host, at in zip(("silent-cut", name), hosts, times):
        job.record_fault(each, "cut", at, time.time(), [host])


def cut_in_recovery(job, rng):
    """A second host is cut off while the rest wait for the first to be replaced, which takes from 2.9 to 3.2 s."""
    _cut_two(job, rng, "cut-in-recovery", rng.uniform(2.6, 2.9))


def overlapping_cuts(job, rng):
    """A second host is cut off before the verdict on the first has reached it."""
    _cut_two(job, rng, "overlapping-cut", rng.uniform(0.3, 3))


def kill_storm(job, rng):
    """The ranks of three hosts are killed again and again, so at every stage of joining and recovering."""
    hosts = rng.sample(range(job.hosts), 3)
    at = time.time()
    for host in hosts + rng.choices(hosts, k=12):
        ranks = [pid for pid in job.network.processes(job.machines_of([host])) if _is_rank(pid)]
        send_signal(ranks, signal.SIGKILL)
        time.sleep(rng.expovariate(1 / 0.1))
    job.record_fault("kill-storm", "kill", at, time.time(), hosts)
    time.sleep(0.5)


def _is_rank(pid):
    try:
        return b"--worker" in Path(f"/proc/{pid}/cmdline").read_bytes()
    except OSError:
        return False


def _lose(job, rng, name, hosts):
    """As when the power fails: not even a reset gets out. The new machine may be up before anyone has noticed."""
    machines = job.machines_of(hosts)
    pids = job.network.processes(machines)
    at = time.time()
    job.network.isolate(machines)
    send_signal(pids, signal.SIGSTOP)
    send_signal(job.network.processes(machines), signal.SIGKILL)
    job.record_fault(name, "kill", at, time.time(), hosts)
    for host in hosts:
        job.launchers[host].process.wait()
    sleep_until(at + rng.choice([0.5, CUT_SECONDS, CUT_SECONDS]))
    job.network.heal()
    for host in hosts:
        job.start_host(host)
    sleep_until(at + CUT_SECONDS)


def host_gone(job, rng):
    _lose(job, rng, "host-gone", [host for host in _victims(job, rng) if host != 0] or [1])


def host_0_gone(job, rng):
    _lose(job, rng, "host-0-gone", [0])


def pause_hosts(job, name, hosts, seconds, meanwhile=lambda at: None):
    """Launchers and all, so nobody is there to kill the ranks, and they do wake."""
    pids = job.network.processes(job.machines_of(hosts))
    at = time.time()
    send_signal(pids, signal.SIGSTOP)
    meanwhile(at)
    sleep_until(at + seconds)
    send_signal(pids, signal.SIGCONT)
    job.record_fault(name, "pause", at, time.time(), hosts)
    return at


def host_pause(job, rng):
    seconds = rng.choice([2.2, 4])
    sleep_until(pause_hosts(job, f"host-pause-{seconds}s", _victims(job, rng), seconds) + CUT_SECONDS)


def replaced_and_woken(job, rng):
    """A spare machine takes over from one that is paused. The old one wakes, and must become a spare."""
    host = rng.randrange(1, job.hosts)  # the rendezvous stays at host 0's address
    old_launcher = job.launchers[host]
    pids = job.network.processes(job.machines_of([host]))
    at = time.time()
    send_signal(pids, signal.SIGSTOP)
    time.sleep(rng.choice([0.5, CUT_SECONDS]))
    job.machines[host] = next(machine for machine in job.network if machine not in job.machines)
    job.start_host(host)
    sleep_until(at + CUT_SECONDS)
    job.await_running()
    replacements = job.event_files_on(host)
    send_signal(pids, signal.SIGCONT)

    def stood_down():
        return "stands by as a spare" in old_launcher.out and not any(map(old_launcher.pids_of, range(job.ranks)))
    with contextlib.suppress(TimedOut):
        until(stood_down, "the old launcher to stand down", 15)
    job.record_fault("replaced-and-woken", "pause", at, time.time(), [host])
    expect(stood_down(), "the old launcher did not become a spare, or still runs ranks")
    # The judge cannot tell the two machines apart.
    time.sleep(1)
    job.await_running()
    expect(job.event_files_on(host) == replacements, "the old machine brought down its replacement")
    old_launcher.process.terminate()  # so that the next fault finds no spare
    old_launcher.wait()


def held_frames(job, rng):
    """A host's last frames wait in its sockets, and its kernel delivers them only after the verdict."""
    hosts = _victims(job, rng)
    job.network.drop(job.network.between(job.machines_of(hosts), None) + " meta l4proto tcp")
    time.sleep(0.1)

    def release(at):
        sleep_until(at + 2.7)
        job.network.heal()

    pause_hosts(job, "held-frames", hosts, 7, release)  # long enough for TCP, which has backed off, to try again


KINDS = {fault.__name__.replace("_", "-"): fault for fault in (
    silent_cut, mute_host, deaf_host, brief_cut, half_deaf_host, cut_between_two, cut_in_recovery, overlapping_cuts,
    kill_storm, host_gone, host_0_gone, host_pause, replaced_and_woken, held_frames)}
PARTIAL_CUTS = {"half-deaf-host", "cut-between-two"}  # these are failures only where no launcher relays
