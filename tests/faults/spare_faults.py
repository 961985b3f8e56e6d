"""Faults for a job with spares and checkpoints. Each returns once the job runs again, and all its machines are up.

None loses more than two hosts between two saves, so every checkpoint must survive. The judge works out which phase
each fault really hit: see tools/check/phase.h.
"""

import signal
import subprocess
import time

from harness import expect, sleep_until, until

CUT_SECONDS = 3.3


def _any_host(job, rng, but=()):
    return rng.choice([machine for machine in job.busy_machines() if machine not in but])


def _lose(job, name, machines):
    """Returns the index that each held, or None for a spare."""
    busy = job.busy_machines()
    indices = {machine: job.index_of(machine) if machine in busy else None for machine in machines}
    at = time.time()
    job.power_off(machines)
    job.record_fault(name, "kill", at, machines=machines)
    return indices


def _recover_and_reboot(job, rng, lost):
    """Half of the machines come back claiming the index that they had, and must become spares all the same."""
    job.await_running(without=lost)
    for machine, index in lost.items():
        job.boot(machine, rng.choice([index, None]))
    for machine in lost:
        job.launchers[machine].wait_for("as a spare")


def host_lost(job, rng):
    _recover_and_reboot(job, rng, _lose(job, "host-lost", [_any_host(job, rng)]))


def host_0_lost(job, rng):
    """Whichever machine has the index 0, which at first is also the only one that serves the rendezvous."""
    _recover_and_reboot(job, rng, _lose(job, "host-0-lost", [job.members()[0].machine]))


def lost_in_save(job, rng):
    machine = _any_host(job, rng)
    job.await_event("saving", time.time(), lambda process: process.machine == machine)
    time.sleep(rng.uniform(0, 0.05))
    _recover_and_reboot(job, rng, _lose(job, "lost-in-save", [machine]))


def two_hosts_lost(job, rng):
    """Adjacent ones, half of the time."""
    first = _any_host(job, rng)
    following = [each.machine for each in job.members().values() if each.host == (job.index_of(first) + 1) % job.hosts]
    second = rng.choice([following[0], _any_host(job, rng, but=[first])])
    _recover_and_reboot(job, rng, _lose(job, "two-hosts-lost", [first, second]))


def _lose_another_after(job, rng, name, event, longest_delay):
    """The second victim is the spare that is taking over, or another host."""
    hosts, began = job.busy_machines(), time.time()
    lost = _lose(job, "host-lost", [rng.choice(hosts)])
    spare = job.await_event(event, began, lambda process: process.machine not in hosts).machine
    second = rng.choice([spare, rng.choice([machine for machine in hosts if machine not in lost])])
    time.sleep(rng.uniform(0, longest_delay))
    _recover_and_reboot(job, rng, lost | _lose(job, name, [second]))


def lost_in_takeover(job, rng):
    _lose_another_after(job, rng, "lost-in-takeover", "started", 0.01)


def lost_in_restore(job, rng):
    _lose_another_after(job, rng, "lost-in-restore", "restoring", 0.15)


def lost_in_rebuild(job, rng):
    _lose_another_after(job, rng, "lost-in-rebuild", "restored", 0.01)


def lost_before_the_verdict(job, rng):
    """A second machine, host or spare, goes at any time before the first has been replaced."""
    lost = _lose(job, "host-lost", [_any_host(job, rng)])
    time.sleep(rng.uniform(0, 2.6))
    _recover_and_reboot(job, rng, lost | _lose(job, "lost-before-the-verdict", [rng.choice(sorted(job.launchers))]))


def paused_and_replaced(job, rng):
    """It is stopped in a save, so that it wakes with shards to send. That is during the takeover, or after it."""
    hosts = job.busy_machines()
    machine = rng.choice(hosts)
    job.await_event("saving", time.time(), lambda process: process.machine == machine)
    at = time.time()
    job.signal(signal.SIGSTOP, [machine])
    job.await_event(rng.choice(["started", "restored", "saved"]), at, lambda process: process.machine not in hosts)
    job.signal(signal.SIGCONT, [machine])
    job.record_fault("paused-and-replaced", "pause", at, machines=[machine])
    job.await_running(without=[machine])
    _await_standing_down(job, [machine])


def _await_standing_down(job, machines):
    until(lambda: not any(job.launchers[machine].pids_of(rank) for machine in machines for rank in range(job.ranks)),
          lambda: f"the machines {machines} to end their ranks:\n{job.last_words()}", 30, interval=0.2)


def spare_on_each_side(job, rng):
    """One or two hosts and a spare are cut off from the rest. Only the majority's spares may take over."""
    hosts = rng.sample(job.busy_machines(), rng.choice([1, 2]))
    minority = [*hosts, rng.choice(job.spare_machines())]
    at = time.time()
    job.network.isolate([job.network[machine] for machine in minority])
    sleep_until(at + CUT_SECONDS)
    job.await_running(without=minority)
    time.sleep(rng.uniform(0, 2))
    job.network.heal()
    job.record_fault("spare-on-each-side", "cut", at, machines=minority)
    _await_standing_down(job, minority)
    time.sleep(3)  # for TCP, which has backed off, to deliver whatever the minority still had to say


def _drain(job, rng, name, machine, ask, meanwhile=dict):
    index, at = job.index_of(machine), time.time()
    ask(index)
    lost = meanwhile()
    job.await_running(without=[machine, *lost])
    job.record_fault(name, "drain", at, machines=[machine])
    job.launchers[machine].wait(30)
    _recover_and_reboot(job, rng, {machine: index} | lost)


def drain(job, rng):
    def ask(index):
        asker = _any_host(job, rng)
        done = subprocess.run([*job.network[asker].enter, job.halyard, "drain", str(index), "--pid",
                               str(job.launchers[asker].process.pid)], env=job.environment, capture_output=True, text=True)
        expect(done.returncode == 0, f"halyard drain {index}: {done.stdout}{done.stderr}")
    _drain(job, rng, "drain", _any_host(job, rng), ask)


def preemption(job, rng):
    machine = _any_host(job, rng)
    _drain(job, rng, "preemption", machine, lambda _: job.launchers[machine].process.terminate())


def lost_in_drain(job, rng):
    machine = _any_host(job, rng)
    other = _any_host(job, rng, but=[machine])

    def lose_the_other():
        time.sleep(rng.uniform(0, 0.7))
        return _lose(job, "lost-in-drain", [other])
    _drain(job, rng, "preemption", machine, lambda _: job.launchers[machine].process.terminate(), lose_the_other)


def no_spare(job, rng):
    """The survivors take the ranks, and hand them over when a spare comes."""
    spares = _lose(job, "spares-lost", job.spare_machines())
    machine = _any_host(job, rng)
    ranks = [rank for rank, process in job.members().items() if process.machine == machine]
    lost = _lose(job, "host-lost", [machine])
    job.await_running(without=lost)
    job.await_event("saved", time.time())
    hosts, guests, at = job.busy_machines(), [job.members()[rank] for rank in ranks], time.time()
    for each in spares | lost:
        job.boot(each)
    until(lambda: all(job.members()[rank].machine not in hosts for rank in ranks),
          lambda: f"the guests to move to a spare:\n{job.last_words()}", 30, interval=0.05)
    job.await_running()
    for guest in guests:
        job.record_fault("hand-over", "drain", at, process=guest.identity())


KINDS = {fault.__name__.replace("_", "-"): fault for fault in (
    host_lost, host_0_lost, lost_in_save, two_hosts_lost, lost_in_takeover, lost_in_restore, lost_in_rebuild,
    lost_before_the_verdict, paused_and_replaced, spare_on_each_side, drain, preemption, lost_in_drain, no_spare)}
