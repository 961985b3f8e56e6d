"""Cuts that spread, shift or follow a crash, and pauses. Whatever comes of them, only one side may go on."""
import itertools
import time

from ring.cluster import Shape


def shape(draws):
    hosts = draws.randint(2, 7)
    ranks = draws.randint(max(3, hosts), 2 * hosts + 1)
    groups = draws.choice([1, 1, 2, min(hosts, 3)])
    return Shape(hosts, ranks, draws.randint(0, 2), shared=True,
                 settings={"HALYARD_PATHS": draws.choice(["shm,tcp", "shm,tcp", "tcp"]),
                           "HALYARD_RELAY": "off",  # or a partial cut would be no fault
                           "HALYARD_STARTUP_TIMEOUT": "30s"},  # a rank must not be given up while the longest cut lasts
                 arguments={"input": 1, "groups": groups, "striped": draws.random() < 0.3, "directory": 1,
                            "interval": 16, "pace_us": 20000, "neighbours": draws.random() < 0.3})


class Cuts:
    KINDS = ["quick_stages", "slow_stages", "slow_stages", "crash_then_cut", "shifting", "shrinking", "long_pause",
             "pause_then_cut", "short_pause"]

    def __init__(self, cluster, draws):
        self.cluster, self.draws = cluster, draws

    def _shuffled(self, items):
        return self.draws.sample(list(items), len(items))

    def _minority(self, most=3):
        """Machines with less than half of the ranks, or else the one that has the fewest."""
        holders = self._shuffled(self.cluster.holders())
        side, wanted = [], self.draws.randint(1, most)
        for machine in holders:
            if len(side) < wanted and 2 * len(self.cluster.ranks_on([*side, machine])) < self.cluster.shape.ranks:
                side.append(machine)
        return side or [min(holders, key=lambda machine: len(self.cluster.ranks_on([machine])))]

    def _any_side(self):
        machines = self._shuffled(self.cluster.machines)
        return machines[:self.draws.randint(1, len(machines) - 1)]

    def _hold(self, seconds):
        time.sleep(seconds)
        self.cluster.network.heal()

    def _stages(self, kind, gaps, **more):
        side = self._minority()
        rest = self._shuffled([machine for machine in self.cluster.machines if machine not in side])
        bounds = [round(len(rest) * stage / (len(gaps) + 1)) for stage in range(len(gaps) + 2)]
        with self.cluster.noted(kind, "any", side, **more) as fault:
            for (first, last), gap in zip(itertools.pairwise(bounds), [*gaps, 0]):
                if first < last:
                    self.cluster.cut(side, rest[first:last])
                time.sleep(gap)
            seconds = self.draws.uniform(4, 6)
            fault["isolated"], fault["healed"] = time.time(), time.time() + seconds
            self._hold(seconds)

    def quick_stages(self):
        self._stages("cut in quick stages", [self.draws.uniform(0.05, 0.3) for _ in range(self.draws.randint(1, 3))],
                     survivable=True)

    def slow_stages(self):
        self._stages("cut in slow stages", [self.draws.uniform(1.2, 2.4) for _ in range(self.draws.randint(1, 2))])

    def crash_then_cut(self):
        side = self._any_side()
        ranks = self._shuffled(self.cluster.ranks_on(side) or [0])[:self.draws.randint(1, 3)]
        processes = self.cluster.processes()
        with self.cluster.noted("cut after a crash", "any", side):
            self.cluster.kill_ranks({rank: processes[rank].pid for rank in ranks})
            time.sleep(self.draws.choice([0, 0.004, 0.02, 0.1]) * self.draws.random())
            self.cluster.isolate(side)
            self._hold(self.draws.uniform(4, 14))

    def shifting(self):
        """One partition gives way to another, at about the time of the verdicts."""
        with self.cluster.noted("shifting cut", "any", self.cluster.machines):
            for _ in range(self.draws.randint(2, 3)):
                self.cluster.isolate(self._any_side())
                self._hold(self.draws.uniform(1.6, 3.2))

    def shrinking(self):
        """The side that goes on is cut again, and the two that have lost can reach each other."""
        first = self._minority()
        second = self._shuffled([machine for machine in self.cluster.holders() if machine not in first])[:1]
        with self.cluster.noted("shrinking side", "any", first + second):
            self.cluster.isolate(first)
            self._hold(self.draws.uniform(1.8, 3.5))
            self.cluster.isolate(first + second)
            self._hold(self.draws.uniform(4, 6))

    def long_pause(self):
        self.cluster.pause(self._minority(2), self.draws.choice([self.draws.uniform(2.05, 3), 4, 5]), survivable=True)

    def pause_then_cut(self):
        side = self._any_side()
        with self.cluster.noted("cut in a pause", "any", side):
            self.cluster.pause(self._minority(1), self.draws.uniform(2.05, 4),
                               lambda: time.sleep(self.draws.uniform(0, 2)) or self.cluster.isolate(side))
            self._hold(self.draws.uniform(1, 4))

    def short_pause(self):
        self.cluster.pause(self._minority(1), 1.5, survivable=True)


def deal(cluster, draws, kinds=None):
    cuts = Cuts(cluster, draws)
    cluster.start_job(cluster.machines)
    for kind in kinds or draws.sample(Cuts.KINDS, 2):
        if not cluster.settle():
            return
        getattr(cuts, kind)()
    if cluster.settle():
        cluster.finish()
