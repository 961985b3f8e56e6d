"""A pool that runs shot.c as its tasks, the trail that those leave, and the checks that hold whatever is done to it."""
import signal
from collections import Counter, defaultdict
from pathlib import Path
from typing import Callable, NamedTuple, Sequence

from harness import HANG_SECONDS, Job, Network, Started, expect, test_program, until


class Mark(NamedTuple):
    """One line of the trail."""
    event: str
    time: float
    task: int
    rank: int
    incarnation: int
    machine: int
    step: int
    pid: int


class Shape(NamedTuple):
    hosts: int
    slots: int  # of each host
    tasks: int
    ranks: int  # of each task
    steps: int = 40
    step_us: int = 1000
    every: int = 10  # steps between saves


def right_result(shape: Shape, task: int) -> int:
    states = [task + rank for rank in range(shape.ranks)]
    for step in range(shape.steps):
        total = sum(states)
        states = [(state * 31 + total + step) % 1000003 for state in states]
    return sum(states)


class Pool(Job):
    """`launchers` is by machine. Without a network they all use loopback."""

    def __init__(self, folder: Path, shape: Shape, network: Network | None = None, disks: str | None = None) -> None:
        """`disks` names each machine's --checkpoint-dir in the folder, with {} for its number."""
        super().__init__(shape.hosts, shape.hosts * shape.slots, network, folder)
        self.shape, self.disks = shape, disks
        self.program = [test_program("task_shot"), folder, shape.steps, shape.step_us, shape.every]
        (folder / "trail").touch()

    def __str__(self) -> str:
        return "".join(f"\n== machine {name}\n{launcher.out[-1500:]}" for name, launcher in self.launchers.items())

    def start_machine(self, machine: int, joins: bool = False) -> Started:
        self.environment["TEST_MACHINE"] = str(machine)
        options = ["run", "--tasks", self.shape.tasks, "--ranks-per-task", self.shape.ranks, "--restarts", 5,
                   "--event-log", self.folder / f"events-{machine}",
                   *(["--checkpoint-dir", self.folder / self.disks.format(machine)] if self.disks else [])]
        if joins:
            return self.launch_spare(machine, self.machines and self.machines[machine], *options, program=self.program)
        return self.launch(machine, *options, program=self.program)

    def start_all(self) -> "Pool":
        for machine in range(self.hosts):
            self.start_machine(machine)
        return self

    def crash(self, *machines: int) -> None:
        for blow in signal.SIGSTOP, signal.SIGKILL:
            for machine in machines:
                self.launchers[machine].signal_all(blow)
        for machine in machines:
            self.launchers.pop(machine).wait()

    def marks(self, event: str, task: int | None = None) -> list[Mark]:
        lines = (self.folder / "trail").read_text().split("\n")[:-1]
        fields = (line.split() for line in lines if line.startswith(event))
        marks = (Mark(event, float(time), *map(int, rest)) for _, time, *rest in fields)
        return [mark for mark in marks if task in (None, mark.task)]

    def by_task(self, event: str) -> dict[int, list[Mark]]:
        found = defaultdict(list)
        for mark in self.marks(event):
            found[mark.task].append(mark)
        return found

    def announced(self) -> list[tuple[int, float]]:
        """Each task that a launcher has logged as done, and when."""
        lines = (line.split() for log in self.folder.glob("events-*") for line in log.read_text().split("\n")[:-1])
        return [(int(line[2]), float(line[0])) for line in lines if line[1:2] == ["task-done"]]

    def hold(self, tasks: Sequence[int]) -> None:
        for task in tasks:
            (self.folder / f"hold-{task}").touch()

    def await_held(self, tasks: Sequence[int], incarnation: int = 0) -> None:
        def are_held() -> bool:
            ranks = Counter(mark.task for mark in self.marks("held") if mark.incarnation >= incarnation)
            return all(ranks[task] >= self.shape.ranks for task in tasks)
        until(are_held, lambda: f"tasks {tasks} to stand still: {self}")

    def release(self) -> None:
        for hold in self.folder.glob("hold-*"):
            hold.unlink()

    def finish(self, is_waking: Callable[[Mark], bool] = lambda _: False) -> None:
        """Every launcher exits with 0, every result is right, and no task has run again once it was done.

        A process that was paused at its birth leaves its first mark only on waking. It does not count, unless it is let in.
        """
        self.release()
        self.await_exit(HANG_SECONDS)
        started, finished, announced = self.by_task("started"), self.by_task("finished"), self.announced()
        joined = {(mark.task, mark.pid) for mark in self.marks("joined")}
        for task in range(self.shape.tasks):
            started[task] = [mark for mark in started[task] if (task, mark.pid) in joined or not is_waking(mark)]
            result = (self.folder / f"result-{task}").read_text()
            expect(result == str(right_result(self.shape, task)), f"task {task} has the wrong result {result}")
            last = {mark.rank: mark.pid for mark in started[task]}
            expect(len(last) == self.shape.ranks and set(last.values()) <= {mark.pid for mark in finished[task]},
                   f"task {task} counts as done, but not all its last processes finished: {started[task]}")
        expect(len(dict(announced)) == len(announced), f"a task was done twice: {sorted(announced)}")
        for task, time in announced:
            expect(all(mark.time < time for mark in started[task]), f"task {task} ran again after it was done")
