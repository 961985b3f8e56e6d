"""A pool works through tasks while its ranks and machines fail, one at a time, and while it dies whole and resumes."""
import collections
import contextlib
import dataclasses
import itertools
import random
import re
import time

import records
from harness import until
from ring import restarts
from ring.cluster import SETTLE_SECONDS, Cluster, Shape
from ring.judge import ANSWER, Judge

KINDS = ["kill", "kill", "pause_rank", "short_pause", "drain", *restarts.OF_HOSTS]
FAULTS, SECONDS_OF_WORK = 4, 25
RECORDING = 2.0  # how long after a task's ranks have finished the pool may take to record it as done
REPAIR = 2.0  # between faults


def shape(draws: random.Random) -> Shape:
    hosts, each, steps = draws.randint(3, 7), draws.randint(1, 3), draws.choice([24, 80, 200])
    ranks = draws.randint(1, min(4, (hosts - 1) * each))
    tasks = hosts * each // ranks * SECONDS_OF_WORK * 40 // (steps + 16)
    return Shape(hosts, hosts * each, draws.randint(0, 1), restarts=5, tasks=tasks, ranks_per_task=ranks,
                 arguments={"input": 1, "steps": steps, "directory": draws.random() < 0.6, "interval": 8, "pace_us": 25000,
                            "rejoin": draws.choice([0, 0, 0, 2]), "doomed": draws.randint(1, tasks) * (draws.random() < 0.25)})


def at_work(cluster: Cluster) -> list[records.Process]:
    return [each for each in cluster.tail.everyone()
            if each.state()["event"] == "running" and each.events[-1]["at"] > time.time() - 0.5]


class Fault(restarts.Fault):
    def _victims(self) -> list[records.Process]:
        working = at_work(self.cluster)
        return self.draws.sample(working, min(1, len(working)))

    def kill(self) -> None:
        for victim in self._victims():
            self.cluster.kill_ranks({victim.rank: victim.pid})

    def pause_rank(self) -> None:
        for victim in self._victims():
            self.cluster.pause([], self.draws.uniform(2.1, 5), pids=[victim.pid])

    def short_pause(self) -> None:
        self.cluster.pause([self.machine], 1.5)

    def drain(self) -> None:
        """Any machine may hold the index by now. It is the one whose launcher then exits."""
        cluster = self.cluster
        with cluster.noted("drain", "moved", []) as fault:
            with contextlib.closing(cluster.drain(self.machine, self.draws.randrange(cluster.shape.hosts))) as command:
                fault["statuses"] = [cluster.status_of(command, 60)]
            if fault["statuses"] == [0]:
                fault["machines"] = until(lambda: sorted(set(cluster.machines) - set(cluster.running())), "its exit")
        if len(fault["machines"]) == 1:
            cluster.power_off(fault["machines"])
            [self.machine] = fault["machines"]
            self._come_back()

    def resume(self) -> None:
        cluster = self.cluster
        if not cluster.shape.has_local_disks:
            return
        at = time.time()
        cluster.power_off(cluster.machines)
        logged = "".join(path.read_text() for path in cluster.folder.glob("*.events"))
        cluster.note("job killed", "job", at=at, done=[int(task) for task in re.findall(r"task-done (\d+)", logged)])
        cluster.note("resumption", job=cluster.job + 1, foreign=False)
        cluster.start_job(self.draws.sample(cluster.machines, len(cluster.machines)))


def settle(cluster: Cluster) -> bool:
    """Waits for the pool to repair its checkpoints. False if the end is so near that a machine could not come back."""
    time.sleep(REPAIR)
    until(lambda: at_work(cluster) or not cluster.running(), "some task to work", SETTLE_SECONDS, interval=0.1)
    cluster.note("settled")
    begun = {each.first("placed")["task"] for each in cluster.tail.everyone() if each.joined}
    return len(cluster.running()) == len(cluster.machines) and len(begun) < 0.8 * cluster.shape.tasks


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    cluster.start_job(cluster.machines)
    for kind in kinds or draws.choices(KINDS + ["resume"] * 3 * cluster.shape.has_local_disks, k=FAULTS):
        cluster.copy_disks()
        if not settle(cluster):
            break
        getattr(Fault(cluster, draws.random(), draws.choice(cluster.machines)), kind)()
    cluster.await_end()


class TasksJudge(Judge):
    """Each task is judged as a job of its own, and then the pool."""

    def __init__(self, shape: Shape, processes: list[records.Process], notes: list[dict]) -> None:
        super().__init__(shape, processes, notes)
        self.tasks = collections.defaultdict(list)
        for process, placed in self.each("placed"):
            self.tasks[placed["task"]].append(process)
        self.doomed = shape.arguments["doomed"] - 1

    def checks(self) -> tuple:
        return self.each_task, self.apart, self.done_once, self.endings, self.pool_status

    def each_task(self) -> None:
        for task, processes in self.tasks.items():
            own = dataclasses.replace(self.shape, arguments=self.shape.arguments | {"input": self.run + task})
            judge = Judge(own, processes, self.notes)
            judge.is_within_level = lambda *_: True  # a task on one host outlives it too
            for check in judge.data, judge.states, judge.one_side, judge.blame, judge.saved:
                check()
            judge.faults = [fault for fault in self.faults if any(self.hits(fault, each) for each in processes)]
            judge.answers()
            self.violations += [f"{text} (task {task})" for text in judge.violations]
            self.seen.update(judge.seen)
            self.worst.update({name: max(seconds, self.worst[name]) for name, seconds in judge.worst.items()})

    def incarnations(self, task: int) -> list[list[records.Process]]:
        found = collections.defaultdict(list)
        for process in (each for each in self.tasks[task] if each.joined):
            found[process.job, process.joined["incarnation"]].append(process)
        return [found[key] for key in sorted(found)]

    @staticmethod
    def hits(fault: dict, process: records.Process, lasting: float = ANSWER) -> bool:
        """Whether it harmed the process or its machine, while that ran or for `lasting` seconds after."""
        is_there = process.machine in fault["machines"] or process.pid in fault.get("killed", fault.get("paused", []))
        return (is_there and fault["fails"] != "none" and process.started < fault["until"] + ANSWER
                and fault["at"] < process.events[-1]["at"] + lasting)

    def has_finished(self, processes: list[records.Process]) -> bool:
        return sum(bool(each.first("result") and each.first("finished")) for each in processes) == self.shape.ranks_per_task

    def apart(self) -> None:
        for task in set(self.tasks) - {self.doomed}:
            self.seen["tasks"] += 1
            for before, after in itertools.pairwise(self.incarnations(task)):
                self.seen["restarts of tasks"] += 1
                was_hit = any(self.hits(fault, each) for fault in self.faults for each in self.tasks[task]
                              if each.started < after[0].started and each.events[-1]["at"] >= before[0].started - ANSWER)
                self.require(was_hit or before[0].job != after[0].job or self.noted("starved"), "Apart",
                             f"task {task} started again at {after[0].started}, and no fault had touched its hosts")

    def done_once(self) -> None:
        for death in self.noted("job killed"):
            self.seen["tasks logged as done before their pool died"] += len(death["done"])
            again = [task for task in death["done"] if any(each.job > death["job"] for each in self.tasks[task])]
            self.require(not again, "Done once", f"tasks {again} were logged as done, and ran again after job {death['job']}")
        for task in self.tasks:
            for before in filter(self.has_finished, self.incarnations(task)[:-1]):
                ended = max(each.events[-1]["at"] for each in before)
                was_hit = any(self.hits(fault, each, RECORDING) for fault in self.faults for each in before)
                died = any(note["job"] == before[0].job and note["at"] < ended + RECORDING for note in self.noted("job killed"))
                self.require(was_hit or died, "Done once", f"task {task} finished at {ended}, and ran again")

    def pool_status(self) -> None:
        """A launcher that ran nothing may have come after the end."""
        undone = {task for task in range(self.shape.tasks) if not any(map(self.has_finished, self.incarnations(task)))}
        for move in self.noted("drain", "notice"):
            self.require(None not in move.get("statuses", []) + move.get("exits", []), "No hang", f"{move} did not end")
        for end in self.noted("end"):
            used = {each["status"] for each in end["launchers"]
                    if any(process.machine == each["machine"] and process.started > each["at"] for process in self.processes)}
            facts = f"tasks {sorted(undone)} are not done, and the launchers ended so: {end['launchers']}"
            self.require(not undone or all(each["status"] != 0 for each in end["launchers"]), "False success", facts)
            self.require(undone <= {self.doomed}, "Apart", facts)
            self.require(undone or used <= {0}, "False failure", facts)
            self.require(len(used) <= 1, "Same status", facts)
