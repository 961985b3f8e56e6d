"""4,096 ranks on 64 hosts: one crashes, a host is cut off, and another pauses for too long.

They share a few cores, so every timeout is thirty times its default, and no call is timed."""
import os
import time

from harness import until
from ring.cluster import Shape
from ring.judge import Judge

HOSTS, SPARES, TIMEOUT = 64, 2, 60
MACHINES = HOSTS + SPARES


def shape(_draws):
    return Shape(HOSTS, int(os.environ.get("AUDIT_RANKS", 4096)), SPARES, shared=True,
                 arguments={"input": 1, "interval": 8, "pace_us": 200000, "calm": 1},
                 settings={"HALYARD_FAILURE_TIMEOUT": f"{TIMEOUT}s", "HALYARD_STARTUP_TIMEOUT": "300s",
                           "HALYARD_REJOIN_TIMEOUT": "300s", "HALYARD_GRACE": "60s"})


def settle(cluster):
    def has_saved(process):
        restored = process.first("restored", since)
        return restored and any(save["step"] > restored["step"] and save["at"] > since for save in process.all("saved"))

    since = cluster.settled_at
    until(lambda: sum(map(bool, map(has_saved, cluster.processes().values()))) == cluster.shape.ranks,
          "the ranks to work again", 400, interval=5)
    cluster.note("settled")
    cluster.settled_at = time.time()


def deal(cluster, draws, kinds=None):
    cluster.settled_at = 0
    cluster.start_job(cluster.machines)
    settle(cluster)
    for kind, machine in zip(kinds or ["kill", "cut", "pause"], draws.sample(range(HOSTS), 3)):
        if kind == "kill":
            rank = draws.randrange(cluster.shape.ranks)
            cluster.kill_ranks({rank: cluster.processes()[rank].pid})
        elif kind == "pause":
            cluster.pause([machine], 1.4 * TIMEOUT)
        else:
            with cluster.noted("cut", "all", [machine]):
                cluster.isolate([machine])
                time.sleep(1.4 * TIMEOUT)
                cluster.network.heal()
        settle(cluster)
    cluster.finish()


class CrowdJudge(Judge):
    def checks(self):
        return self.data, self.states, self.one_side, self.saved, self.errors, self.endings, self.statuses

    def errors(self):
        for process, told in self.each("told"):
            fault = [fault for fault in self.faults if fault["at"] < told["at"]][-1:]
            self.require(fault, "No false failure", f"{process} had {told}")
            for each in fault:
                self.measure(f"answer to a {each['kind']}", told["at"] - each["at"])
        self.require(len(self.first_members) <= 1 + len(self.faults), "No false failure",
                     f"there were {len(self.first_members)} incarnations for {len(self.faults)} faults")
