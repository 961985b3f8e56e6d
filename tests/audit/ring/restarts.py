"""A second fault at some moment of the restart that a first has caused, with ranks that exit and ranks that rejoin.

Together the two take no more hosts than the checkpoint was said to survive, so the job must go on from it."""
import contextlib
import random
import shutil
import threading
import time

from harness import TimedOut, until
from ring.cluster import Cluster, Shape, some_impairment

ROUNDS = 3
# The second fault comes a little after any process has recorded one of these.
MOMENTS = ["told", "started", "started", "joined", "restored", "saved"]
OF_RANKS = ["kill", "kill", "kill_all", "pause_rank"]
OF_HOSTS = ["reboot", "reboot", "silent_reboot", "pause", "cut", "cut_in_stages", "notice"]


def shape(draws: random.Random) -> Shape:
    hosts, directory = draws.randint(3, 8), draws.random() < 0.6
    return Shape(hosts, draws.randint(hosts, hosts + 3), draws.randint(0, 2), shared=directory and draws.random() < 0.25,
                 arguments={"input": 1, "groups": draws.choice([1, 1, 2]), "directory": directory, "interval": 8,
                            "pace_us": 25000, "rejoin": draws.choice([0, 0, 1, 2])},
                 settings=some_impairment(draws) | {"HALYARD_RELAY": "off"})  # or a cut would have no stages


class Fault:
    """Each kind returns when its machine is back. It may run on a thread of its own."""

    def __init__(self, cluster: Cluster, seed: float, machine: int) -> None:
        self.cluster, self.draws, self.machine = cluster, random.Random(seed), machine

    def _newest(self) -> dict[int, int]:
        return {rank: process.pid for rank, process in sorted(self.cluster.tail.newest(joined=False).items())}

    def kill(self) -> None:
        self.cluster.kill_ranks(dict([self.draws.choice(list(self._newest().items()))]))

    def kill_all(self) -> None:
        self.cluster.kill_ranks(self._newest())

    def pause_rank(self) -> None:
        rank, pid = self.draws.choice(list(self._newest().items()))
        self.cluster.pause([], self.draws.uniform(2.1, 5), pids=[pid], ranks=[rank])

    def _come_back(self) -> None:
        disk = self.draws.choice(["its own", "an empty", "an earlier"]) if self.cluster.shape.has_local_disks else "its own"
        if disk == "an empty":
            shutil.rmtree(self.cluster.disk(self.machine))
        if disk == "an earlier":
            self.cluster.put_back_disk(self.machine)
        self.cluster.note(f"return with {disk} disk", machines=[self.machine])
        self.cluster.start(self.machine, as_spare=self.draws.random() < 0.3)

    def reboot(self) -> None:
        with self.cluster.noted("lost host", "all", [self.machine]):
            self.cluster.power_off([self.machine])
        time.sleep(self.draws.choice([0, 0.3, 3]) * self.draws.random())
        self._come_back()

    def silent_reboot(self) -> None:
        with self.cluster.noted("lost host", "all", [self.machine]):
            self.cluster.power_off([self.machine], silently=True)
            time.sleep(self.draws.uniform(0.1, 4))
            self.cluster.heal()
        self._come_back()

    def pause(self) -> None:
        self.cluster.pause([self.machine], self.draws.uniform(2.1, 6))

    def cut(self) -> None:
        with self.cluster.noted("cut", "any", [self.machine]):
            self.cluster.isolate([self.machine])
            time.sleep(self.draws.uniform(2, 6))
            self.cluster.heal()

    def cut_in_stages(self) -> None:
        others = [other for other in self.cluster.machines if other != self.machine]
        seconds = self.draws.uniform(0.5, 3)
        with self.cluster.noted("cut in stages", "any", [self.machine]):
            for other in self.draws.sample(others, len(others)):
                self.cluster.cut([self.machine], [other])
                time.sleep(seconds / len(others))
            time.sleep(3)
            self.cluster.heal()

    def notice(self) -> None:
        with self.cluster.noted("notice", "moved", [self.machine]) as fault:
            self.cluster.give_notice(self.machine)
            fault["exits"] = [self.cluster.status_of(self.cluster.launchers[self.machine], 40)]
            self.cluster.power_off([self.machine])
        self._come_back()


def await_moment(cluster: Cluster, moment: str, since: float, seconds: float = 5) -> None:
    with contextlib.suppress(TimedOut):  # no process may be left to record it
        until(lambda: any(each.first(moment, since) for each in cluster.tail.newest(joined=False).values()), moment, seconds,
              interval=0.005)


def strike_twice(cluster: Cluster, draws: random.Random, kinds: list[str] | None) -> None:
    one, other = (Fault(cluster, draws.random(), machine) for machine in draws.sample(cluster.holders(), 2))
    if idle := sorted(set(cluster.running()) - set(cluster.holders())):
        other.machine = draws.choice([other.machine, *idle])  # perhaps the spare that is about to be chosen
    first = draws.choice(OF_RANKS + OF_HOSTS)
    second = draws.choice(OF_RANKS + OF_HOSTS * (cluster.level() > (first in OF_HOSTS)))
    first, second = kinds or (first, second)
    since, thread = time.time(), threading.Thread(target=getattr(one, first))
    thread.start()
    await_moment(cluster, draws.choice(MOMENTS), since)
    time.sleep(draws.choice([0, 0.01, 0.1, 0.5]) * draws.random())
    getattr(other, second)()
    thread.join()


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    cluster.start_job(cluster.machines)
    for _ in range(ROUNDS):
        cluster.copy_disks()
        if not cluster.settle():
            return
        strike_twice(cluster, draws, kinds)
    if cluster.settle():
        cluster.finish()
