#!/usr/bin/env python3
"""Runs many tasks on machines made of network namespaces, with faults, and judges the trail that they leave.

It fails unless each task is done once and rightly, and only those on the machines that were hit have started again.
It also prints how much of the possible work was done, and how soon a task followed another. It needs root.
"""
import argparse
import contextlib
import math
import random
import sched
import signal
import statistics
import tempfile
import time
from collections import Counter, defaultdict, deque
from dataclasses import dataclass
from pathlib import Path

from harness import HANG_SECONDS, Network, enter_private_namespaces, expect, send_signal
from harness.job import RENDEZVOUS_PORT
from pool import Mark, Pool, Shape

KINDS = ("kill", "power", "pause", "cut", "notice")
SETTLING = 1  # seconds for which a machine that is back still counts as hit


@dataclass
class Fault:
    kind: str
    machine: int
    began: float
    ended: float = math.inf


class Campaign:
    def __init__(self, pool: Pool, network: Network, options: argparse.Namespace) -> None:
        self.pool, self.network, self.options = pool, network, options
        self.dice = random.Random(options.seed)
        self.faults: list[Fault] = []
        self.agenda = sched.scheduler()
        pool.rendezvous = ",".join(f"{machine.address}:{RENDEZVOUS_PORT}" for machine in network[:3])

    def run(self) -> None:
        """The faults go on until the last task has begun."""
        self.pool.start_all().await_matches("tasks: ", 1)
        self.agenda.enter(self.options.gap / 2, 0, self.strike)
        last, progress_at, results = self.pool.shape.tasks - 1, time.monotonic(), 0
        at_once = self.pool.ranks // self.pool.shape.ranks
        while results < last - 2 * at_once or not self.pool.marks("started", last):
            self.agenda.run(blocking=False)
            time.sleep(0.1)
            if results < (results := len(list(self.pool.folder.glob("result-*")))):
                progress_at = time.monotonic()
            expect(time.monotonic() - progress_at < HANG_SECONDS, "the pool hangs")
        for fault in self.faults:
            if fault.ended == math.inf:
                self.mend(fault, rejoins=False)
        self.pool.finish(self.is_waking)

    def is_waking(self, mark: Mark) -> bool:
        return any((fault.kind, fault.machine) == ("pause", mark.machine) and fault.began < mark.time < fault.ended + SETTLING
                   for fault in self.faults)

    def strike(self) -> None:
        self.agenda.enter(self.options.gap, 0, self.strike)
        healthy = sorted(set(range(self.pool.hosts)) - {each.machine for each in self.faults if each.ended == math.inf})
        if 4 * len(healthy) <= 3 * self.pool.hosts:
            return
        kind = self.options.kinds[len(self.faults) % len(self.options.kinds)]
        machine = self.dice.choice(healthy) if len(self.faults) != 1 else healthy[0]  # the first leader has its turn
        self.faults.append(fault := Fault(kind, machine, time.time()))
        launcher = self.pool.launchers[machine]
        match kind:
            case "kill":
                send_signal([pid for rank in range(self.pool.shape.ranks) for pid in launcher.pids_of(rank)][:1], signal.SIGKILL)
            case "power":
                self.network[machine].plug(False)
                self.pool.crash(machine)
            case "pause":
                launcher.signal_all(signal.SIGSTOP)
            case "cut":
                self.network[machine].plug(False)
            case "notice":
                launcher.process.terminate()
        self.agenda.enter(0 if kind == "kill" else self.dice.uniform(*self.options.outage), 0, self.mend, [fault])

    def mend(self, fault: Fault, rejoins: bool = True) -> None:
        machine = self.network[fault.machine]
        if fault.kind == "notice":
            launcher = self.pool.launchers.pop(fault.machine)
            expect(launcher.wait() in (128 + signal.SIGTERM, -signal.SIGTERM) or not rejoins, f"after a notice: {launcher}")
        if fault.kind == "power":
            machine.reset_connections()
        machine.plug(True)
        if fault.kind == "pause":
            self.pool.launchers[fault.machine].signal_all(signal.SIGCONT)
        if not rejoins:
            self.pool.launchers.pop(fault.machine, None)  # the job may end before it is back
        elif fault.kind in ("power", "notice"):
            self.pool.start_machine(fault.machine, joins=True)
        fault.ended = time.time()


def check_apart(pool: Pool, faults: list[Fault]) -> int:
    """An incarnation that began to step, and was not the task's last, had a machine that was hit. Returns how many did."""
    joined, restarts = pool.by_task("joined"), 0
    for task, resumed in pool.by_task("resumed").items():
        for incarnation in sorted({mark.incarnation for mark in resumed})[:-1]:
            own = [mark for mark in joined[task] if mark.incarnation == incarnation]
            ended = min(mark.time for mark in joined[task] if mark.incarnation > incarnation)
            expect(any(fault.machine == mark.machine and fault.began < ended and mark.time < fault.ended + SETTLING
                       for fault in faults for mark in own), f"task {task} repeated steps on untouched machines: {own}")
            restarts += 1
        lives = Counter((mark.incarnation, mark.rank) for mark in resumed)
        expect(max(lives.values()) == 1, f"two processes stepped as one rank of task {task}: {resumed}")
    return restarts


def share_of_possible_work(pool: Pool, faults: list[Fault]) -> float:
    """Until the last task begins. A task is worth the median time from the start of its ranks to their end, however
    long it took, and a machine counts as living unless it is off, paused or cut off."""
    started, finished = pool.by_task("started"), pool.by_task("finished")
    spans = [(marks[0].time, finished[task][-1].time) for task, marks in started.items()]
    worth = statistics.median(end - start for start, end in spans)
    first, last = min(spans)[0], max(spans)[0]
    done = sum(worth * (min(end, last) - start) / (end - start) for start, end in spans)
    dead = sum(min(fault.ended, last) - fault.began for fault in faults if fault.kind != "kill" and fault.began < last)
    return done * pool.shape.ranks / ((pool.hosts * (last - first) - dead) * pool.shape.slots)


def gaps_between_tasks(pool: Pool, until: float) -> list[float]:
    """From the end of a task's last rank to the start of the last rank of the one that takes its place."""
    ends = deque(sorted(marks[-1].time for marks in pool.by_task("finished").values()))
    starts = defaultdict(float)
    for mark in pool.marks("started"):
        starts[mark.task] = mark.time
    later = sorted(starts.values())[pool.ranks // pool.shape.ranks:]
    return sorted(start - ends.popleft() for start in later if start < until)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name, default in Shape(hosts=64, slots=2, tasks=2000, ranks=3, steps=40, step_us=100_000, every=15)._asdict().items():
        parser.add_argument("--" + name.replace("_", "-"), type=int, default=default)
    parser.add_argument("--gap", type=float, default=3, help="seconds between faults")
    parser.add_argument("--outage", type=float, nargs=2, default=(1, 14), help="the least and most seconds that one lasts")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--keep", type=Path, help="a new folder for the logs")
    options = parser.parse_args()
    enter_private_namespaces()
    shape = Shape(*(getattr(options, name) for name in Shape._fields))
    network = Network(shape.hosts)
    with contextlib.ExitStack() as stack:
        folder = options.keep or Path(stack.enter_context(tempfile.TemporaryDirectory())) / "pool"
        folder.mkdir()
        pool = stack.enter_context(Pool(folder.resolve(), shape, network))
        campaign = Campaign(pool, network, options)
        try:
            campaign.run()
            restarts = check_apart(pool, campaign.faults)
        except AssertionError:
            print(pool, *campaign.faults, sep="\n")
            raise
        faults = campaign.faults
        expect(restarts > 0 or not faults, "no fault has hit a task")
        print(f"{shape.tasks} tasks done once; {restarts} restarts, all on machines that were hit by",
              dict(Counter(fault.kind for fault in faults)))
        print(f"{share_of_possible_work(pool, faults):.1%} of the work that the living machines could do")
        if gaps := gaps_between_tasks(pool, faults[0].began if faults else math.inf):
            print(f"seconds between tasks, of {len(gaps)} before any fault: median {statistics.median(gaps):.3f}, most {gaps[-1]:.3f}")


if __name__ == "__main__":
    main()
