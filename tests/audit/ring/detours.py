"""Cuts that a third host can span. The job must go on stepping and saving behind one, and must restart behind one."""
import random

from ring.cluster import Cluster, Shape
from ring.judge import Judge

KINDS = ["pair", "one_way", "only_tcp", "all_but_one", "deaf_to_all_but_one", "kill_behind_a_cut"]


def shape(draws: random.Random) -> Shape:
    hosts, directory = draws.randint(4, 7), draws.random() < 0.5
    return Shape(hosts, draws.randint(hosts, hosts + 3), 0, shared=directory and draws.random() < 0.5,
                 arguments={"input": 1, "directory": directory, "interval": 8, "pace_us": 25000})


def _cut(cluster: Cluster, draws: random.Random, kind: str) -> None:
    one, other, *rest = draws.sample(cluster.machines, len(cluster.machines))
    others = rest if kind.endswith("all_but_one") else [other]
    if kind in ("one_way", "deaf_to_all_but_one"):
        cluster.network.drop(cluster.network.between([cluster.network[each] for each in others], [cluster.network[one]]))
    else:
        cluster.cut([one], others, "meta l4proto tcp" * (kind == "only_tcp"))


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    cluster.start_job(cluster.machines)
    for kind in kinds or draws.sample(KINDS, 2):
        if not cluster.settle():
            return
        with cluster.noted(kind, "none", []):
            _cut(cluster, draws, kind)
            if kind == "kill_behind_a_cut":
                rank = draws.randrange(cluster.shape.ranks)
                cluster.kill_ranks({rank: cluster.processes()[rank].pid})
            if not all(cluster.settle() for _ in range(5)):  # which takes longer than any verdict
                return
            cluster.heal()
    cluster.finish()


class DetoursJudge(Judge):
    def checks(self) -> tuple:
        return *super().checks(), self.only_kills_restart

    def only_kills_restart(self) -> None:
        self.require(not self.noted("stalled", "refused", "ended"), "No hang", "the job stopped")
        restarts = max(process.joined["incarnation"] for process in self.members)
        self.require(restarts == len(self.noted("kill")) or self.noted("starved"), "No false failure",
                     f"there were {restarts} restarts, after {[fault['kind'] for fault in self.faults]}")
        for _, line in self.each("stepped"):
            self.measure("step", line["at"] - line["began"])
