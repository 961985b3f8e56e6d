"""Faults while one host's link is full. Each must be answered in time, and nobody else may fail.

It takes run.py's options but --kinds, and needs root. The link is freed between faults, for the job to settle.
With --early, each fault comes in the first 2 s of its cap."""
import contextlib
import random
import sys
import time
from signal import SIGKILL

import faults
import judge
import run
from audit_job import FULL_LINK, AuditJob
from harness import send_signal

EARLY = 0.1, 2  # seconds after the cap


@contextlib.contextmanager
def filled(job, host):
    with faults.noted(job.folder, "full link", job.ranks_on(host), "none") as link:
        job.machines[host].throttle(**FULL_LINK)
        yield
        link["lost"] = job.machines[host].unthrottle()
        job.settle()  # TCP has backed off, so the link's effects last until now


class Behind:
    """Each public method is one kind of fault. `near` is the host whose link is full, and `far` another of its team."""

    def __init__(self, job, draws):
        self._job, self._draws = job, draws
        self.near, self.far, self._third = draws.sample(job.hosts_of(draws.randrange(job.options.teams)), 3)

    def _rank(self, host):
        return [self._draws.choice(self._job.ranks_on(host))]

    def _kill(self, kind, host):
        pids = self._job.pids(ranks := self._rank(host))
        with faults.noted(self._job.folder, kind, ranks, "all"):
            send_signal(pids, SIGKILL)

    def _pause(self, kind, host, seconds):
        ranks = self._rank(host)
        faults.pause(self._job.folder, kind, ranks, self._job.pids(ranks), seconds)

    def _cut(self, kind, host):
        with faults.noted(self._job.folder, kind, self._job.ranks_on(host), "all", cut=True):
            self._job.machines[host].filter("drop", "drop")
            time.sleep(3.5)
            self._job.machines[host].filter()

    def _part(self, kind, hosts, only="", ways=2):
        """The packets are lost as they arrive, so no sender is told, and they still fill the link."""
        machines = [self._job.machines[host] for host in hosts]
        with faults.noted(self._job.folder, kind, self._job.ranks_on(*hosts), "some", cut=True):
            for machine, other in (machines, reversed(machines))[:ways]:
                machine.filter(f"ip saddr {other.address} {only} drop")
            time.sleep(3.5)
            for machine in machines:
                machine.filter()

    def cut_pair(self):
        self._part("cut a pair, across a full link", [self.near, self.far])

    def cut_pair_for_tcp(self):
        self._part("cut a pair's TCP, across a full link", [self.near, self.far], "ip protocol tcp")

    def cut_one_way(self):
        hosts = self._draws.sample([self.near, self.far], 2)
        self._part("cut a pair's TCP one way, across a full link", hosts, "ip protocol tcp", ways=1)

    def cut_pair_beside(self):
        self._part("cut a pair, beside a full link", [self.far, self._third])

    def cut_near(self):
        self._cut("cut behind a full link", self.near)

    def cut_far(self):
        self._cut("cut beside a full link", self.far)

    def kill_near(self):
        self._kill("kill behind a full link", self.near)

    def kill_far(self):
        self._kill("kill beside a full link", self.far)

    def stop_near(self):
        self._pause("behind a full link, a long pause", self.near, 3)

    def stop_far(self):
        self._pause("beside a full link, a long pause", self.far, 3)

    def pause_near(self):
        self._pause("behind a full link, a short pause", self.near, 1.5)


# The cuts of a pair are the hardest to tell from the queue's own losses, so they come twice.
KINDS = faults.kinds_of(Behind) + ["cut_pair", "cut_pair_for_tcp"]


def deal(options):
    draws, job = random.Random(options.seed), AuditJob(options, relays=False)
    job.settle()
    for kind in (kind for _ in range(options.rounds) for kind in draws.sample(KINDS, len(KINDS))):
        behind = Behind(job, draws)
        with filled(job, behind.near):
            time.sleep(draws.uniform(*EARLY) if options.early else draws.uniform(1, 12))
            began = time.time()
            print(f"{began:.2f} {kind}", flush=True)
            getattr(behind, kind)()
            time.sleep(max(0, began + judge.ANSWER + 2 - time.time()))
    job.finish()


def main(deal=deal):
    parser = run.parser_for()
    parser.add_argument("--early", action="store_true")
    return run.main(deal, parser)


if __name__ == "__main__":
    sys.exit(main())
