#!/usr/bin/env python3
"""Random faults, one after another, against one job with spares. It needs root, and prints a line of JSON.

    BINARIES=build/bin PYTHONPATH=tests tests/spares/campaign.py --faults 100 --seed 1

After each fault, every rank must step again, on exactly one machine, with no wrong state or strip. A fault that hits
one host may not lose the checkpoint, and a drain may not lose a step.
"""
import argparse
import json
import random
import re
import signal
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from cluster import Cluster
from harness import Network, enter_private_namespaces, expect, until

HOSTS, MACHINES = 5, 9


class Campaign:
    def __init__(self, job, seed):
        self.job, self.rng = job, random.Random(seed)

    def holders(self, count=1):
        return self.rng.sample([each for each in sorted(self.job.launchers) if self.job.index_of(each) is not None], count)

    def spares(self):
        return [each for each in sorted(self.job.launchers) if self.job.index_of(each) is None]

    def processes_on(self, machine):
        return {pid for rank in self.job.ranks_on(machine) for pid in self.job.launchers[machine].pids_of(rank)}

    def await_spare(self, *machines):
        until(lambda: all(self.job.index_of(each) is None and not self.job.ranks_on(each) for each in machines),
              lambda: f"machines {machines} to become spares: {self.job}", 30)

    def bring_back(self):
        """Starts a launcher on each machine that has none."""
        job = self.job
        missing = [each for each in range(MACHINES) if each not in job.launchers or job.launchers[each].exited]
        for machine in missing:
            job.power_on(machine)
            job.start_spare(machine)
        until(lambda: all("waits as a spare" in job.launchers[each].out for each in missing), lambda: f"spares: {job}", 30)

    # Each fault returns once it has begun, or else yields there and is finished after the job steps again.

    def power_off(self):
        self.job.power_off(*self.holders())

    def two_at_once(self):
        self.job.power_off(*self.holders(2))

    def launcher_killed(self):
        launcher = self.job.launchers[self.holders()[0]]
        launcher.process.kill()
        launcher.wait()

    def waiting_spare_too(self):
        self.job.power_off(self.rng.choice(self.spares()), *self.holders())

    def spare_lost_in_takeover(self):
        spares = self.spares()
        self.job.power_off(*self.holders())
        taker = until(lambda: [each for each in spares if self.job.index_of(each) is not None], "a takeover", 30, 0.002)
        time.sleep(self.rng.uniform(0, 0.6))
        self.job.power_off(*taker)

    def paused_and_woken(self):
        (machine,) = self.holders()
        self.job.signal(signal.SIGSTOP, machine)
        yield
        self.job.signal(signal.SIGCONT, machine)
        self.await_spare(machine)

    def woken_in_takeover(self):
        (machine,) = self.holders()
        evicted = self.processes_on(machine)
        self.job.signal(signal.SIGSTOP, machine)
        time.sleep(self.rng.uniform(2.1, 3.0))
        self.job.signal(signal.SIGCONT, machine)
        until(lambda: not evicted & self.processes_on(machine), lambda: f"its old ranks to exit: {self.job}", 30)

    def partition(self):
        cut_off = self.holders(self.rng.choice([1, 2]))
        self.job.network.isolate([self.job.network[each] for each in cut_off + self.spares()[:2]])
        yield
        self.job.network.heal()
        self.await_spare(*cut_off)

    def healed_in_takeover(self):
        self.job.network.isolate([self.job.network[each] for each in self.holders() + self.spares()[:1]])
        time.sleep(self.rng.uniform(2.2, 3.2))
        self.job.network.heal()
        time.sleep(1)

    def drain(self):
        (machine,) = self.holders()
        result = self.job.drain(self.job.index_of(machine))
        expect(result.returncode == 0 and self.job.launchers[machine].wait() == 0, f"{result.stdout}{self.job}")

    def sigterm(self):
        launchers = [self.job.launchers[each] for each in self.holders(self.rng.choice([1, 2]))]
        for launcher in launchers:
            launcher.process.terminate()
        expect(all(launcher.wait() == 143 for launcher in launchers), str(self.job))

    def no_spare(self):
        self.job.power_off(*self.spares(), *self.holders())

    def drain_with_no_spare(self):
        self.job.power_off(*self.spares())
        self.drain()

    def lost_in_handover(self):
        self.drain_with_no_spare()
        self.job.await_stepping()
        self.bring_back()
        time.sleep(self.rng.uniform(0, 0.6))
        self.job.power_off(*self.holders())

    KINDS = (power_off, two_at_once, launcher_killed, waiting_spare_too, spare_lost_in_takeover, paused_and_woken,
             woken_in_takeover, partition, healed_in_takeover, drain, sigterm, no_spare, drain_with_no_spare,
             lost_in_handover)
    MAY_LOSE_CHECKPOINT = (two_at_once, partition, lost_in_handover)
    LOSE_NO_STEP = (drain, sigterm, drain_with_no_spare)

    def strike(self, kind):
        """Returns the seconds from the start of the fault until every rank had stepped on to two more checkpoints."""
        job = self.job
        time.sleep(self.rng.uniform(0, 0.3))
        job.forget_events()
        began = time.monotonic()
        rest = kind(self)
        if rest:
            next(rest)
        job.await_stepping()
        seconds = time.monotonic() - began
        if rest:
            next(rest, None)
        self.bring_back()
        until(lambda: sorted(len(job.ranks_on(each)) for each in job.launchers)[-HOSTS:] == [job.ranks // HOSTS] * HOSTS,
              lambda: f"every guest to go home: {job}", 30)
        job.await_stepping()
        job.check_placement()
        expect(kind in self.MAY_LOSE_CHECKPOINT or not re.search(r"restored \d+ lost", job.events()), f"lost: {job}")
        expect(not re.search("exited with status|cannot stay", job.events()), f"a failure that no fault explains: {job}")
        expect(kind not in self.LOSE_NO_STEP or job.steps_computed_twice() == 0, f"steps lost: {job}")
        return seconds


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--faults", type=int, default=len(Campaign.KINDS))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--kinds", help="which ones, with commas between")
    parser.add_argument("--loss", type=float, default=0, help="percent of packets")
    parser.add_argument("--logs", type=Path, help="a folder in which to keep the launchers' output")
    arguments = parser.parse_args()
    enter_private_namespaces()
    seconds = defaultdict(list)
    with tempfile.TemporaryDirectory() as folder, Cluster(Network(MACHINES), arguments.logs or Path(folder), HOSTS) as job:
        for machine in job.network if arguments.loss else []:
            machine.add_firewall(arguments.loss / 100)
        campaign = Campaign(job.start_all(range(HOSTS, MACHINES)), arguments.seed)
        job.await_stepping()
        wanted = [kind for kind in Campaign.KINDS if kind.__name__ in (arguments.kinds or kind.__name__).split(",")]
        kinds = []
        for number in range(arguments.faults):
            kinds = kinds or campaign.rng.sample(wanted, len(wanted))
            kind = kinds.pop()
            print(f"fault {number}: {kind.__name__}", flush=True)
            seconds[kind.__name__].append(round(campaign.strike(kind), 1))
        job.finish()
    print(json.dumps({"faults": arguments.faults, "seconds": seconds}))


if __name__ == "__main__":
    main()
