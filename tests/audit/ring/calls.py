"""Calls in trouble: without memory, by mixed routes, on several threads, and after another member's mistake.

Meanwhile ranks are stopped, so that sockets fill and replies are owed, and are then killed or woken."""
import time

from harness import TimedOut, until
from ring.cluster import NO_RESOURCES, SETTLE_SECONDS, Shape
from ring.judge import PEER_FAILED, Judge

FAULTS = 8


def shape(draws):
    hosts = draws.randint(1, 3)
    trouble, kind = draws.choice([("memory", 1), ("routes", 1)] * 2 + [("mistake", kind) for kind in (1, 2, 3)])
    return Shape(hosts, 4 if hosts < 3 else 6, 0, arguments={trouble: kind, "threads": draws.choice([0, 3])},
                 settings={"HALYARD_PATHS": "shm,tcp" if trouble == "routes" else draws.choice(["shm,tcp", "tcp"])})


def await_rounds(cluster):
    since = time.time()
    until(lambda: sum(bool(process.first("round", since)) for process in cluster.processes().values())
          == cluster.shape.ranks or not cluster.running(), "another round", SETTLE_SECONDS, interval=0.05)
    return cluster.running()


def deal(cluster, draws, kinds=None):
    cluster.start_job(cluster.machines)
    try:
        for kind in kinds or draws.choices(["kill", "pause"], [3, 1], k=FAULTS):
            if not await_rounds(cluster):
                break
            time.sleep(draws.uniform(0, 0.2))
            rank = draws.randrange(cluster.shape.ranks)
            pid = cluster.processes()[rank].pid
            meanwhile = (lambda: time.sleep(0.2) or cluster.kill_ranks({rank: pid})) if kind == "kill" else lambda: None
            cluster.pause([], 0.25, meanwhile, pids=[pid], ranks=[rank])
        await_rounds(cluster)
    except TimedOut:
        return cluster.note("stalled")
    cluster.finish()


class CallsJudge(Judge):
    def checks(self):
        return self.data, self.counts, self.processes_end_for_a_reason, self.endings

    def counts(self):
        for _, line in self.each("counted"):
            self.seen[line["what"]] += line["times"]
        self.require(not self.noted("stalled"), "No hang", "the rounds stopped")

    def processes_end_for_a_reason(self):
        """One that lacks memory may have to leave the job, but it is told so, and does not crash."""
        self.require(self.shape.arguments.get("memory") or len(self.first_members) <= 1 + len(self.noted("kill")),
                     "No false failure", f"there were {len(self.first_members)} incarnations")
        for process in self.processes:
            was_killed = any(process.rank in kill["ranks"] and process.events[-1]["at"] < kill["until"] + 0.1
                             and process.started < kill["at"] for kill in self.noted("kill"))
            error = process.first("gave up")
            has_left = error and self.shape.arguments.get("memory") and error["status"] in (PEER_FAILED, NO_RESOURCES)
            self.require(was_killed or has_left or process.all("told", "finished") or self.noted("stalled"), "No crash",
                         f"{process} ended with {process.events[-1]}")
