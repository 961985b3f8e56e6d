"""A job of client.c on a lane's machines: what can be done to it, what its ranks have said, and the checks that always hold."""
import contextlib
import os
import signal
import threading
import time
from pathlib import Path
from typing import Callable, Iterable, NamedTuple, Optional

from harness import HANG_SECONDS, Job, Network, Started, TimedOut, expect, send_signal, test_program, until


class Event(NamedTuple):
    """A line of the client's, or a note of the campaign's own, which has no rank."""
    kind: str
    rank: int
    incarnation: int
    machine: int
    step: int
    text: str

    hosts_lost = property(lambda self: int(self.text.split()[0]))  # of a save
    in_directory = property(lambda self: self.text.split()[1] == "1")


class History(list):
    """The events in the order in which they were written to one pipe."""

    def __init__(self, folder: Path):
        self.path = folder / "pipe"
        os.mkfifo(self.path)
        self._pipe = os.open(self.path, os.O_RDWR)
        self._changed = threading.Condition()
        self._reader = threading.Thread(target=self._follow, args=[folder / "history"], daemon=True)
        self._reader.start()

    def _follow(self, log_path: Path) -> None:
        with open(self._pipe, closefd=False) as lines, open(log_path, "w") as log:
            for line in iter(lines.readline, "\n"):
                log.write(f"{time.time():.3f} {line}")
                kind, *numbers, text = line.rstrip("\n").split(" ", 5)
                with self._changed:
                    self.append(Event(kind, *map(int, numbers), text))
                    self._changed.notify_all()

    def close(self) -> None:
        os.write(self._pipe, b"\n")
        self._reader.join()
        os.close(self._pipe)
        self.path.unlink()

    def note(self, kind: str, text: object = "-") -> int:
        """Returns the note's place, once everything that was written before it has been read."""
        before = len(self)
        os.write(self._pipe, f"{kind} -1 -1 -1 0 {text}\n".encode())
        self.wait(lambda: self.of(kind, before), "a note")
        return self.index(self.of(kind, before)[0], before)

    def of(self, kind: str, since: int = 0) -> list[Event]:
        return [event for event in self[since:] if event.kind == kind]

    def wait(self, condition: Callable[[], object], what: str) -> None:
        """Tests the condition at each event, and a few times a second."""
        deadline = time.monotonic() + HANG_SECONDS
        with self._changed:
            while not condition():
                if time.monotonic() > deadline:
                    raise TimedOut(f"a hang: waited in vain for {what}")
                self._changed.wait(0.2)


def client(**arguments: object) -> list[str]:
    return [test_program("campaign_client"), *(f"{name}={value}" for name, value in arguments.items())]


def check_answers(history: Iterable[Event], salt: int, ranks: int) -> None:
    for event in history:
        expect(event.kind != "wrong", f"a wrong state: {event}")
        right = sum(range(salt, salt + event.step)) * sum(range(ranks + 1))
        expect(event.kind != "result" or int(event.text) == right, f"a wrong result, in place of {right}: {event}")


class SiteJob(Job):
    """`launchers` is by machine. The rendezvous are on the machines `hubs`."""

    def __init__(self, network: Network, folder: Path, history: History, hosts: int, ranks: int, hubs: Iterable[int], **settings: str):
        super().__init__(hosts, ranks, network, folder, environment={f"HALYARD_{name}": value for name, value in settings.items()})
        self.network, self.history = network, history
        self.environment["EVENTS"] = str(history.path)
        self.rendezvous = ",".join(f"{network[machine].address}:7000" for machine in hubs)

    def start_machine(self, machine: int, index: Optional[int], options: list, program: list[str]) -> Started:
        """With no index it is a spare."""
        role = ["--hosts", self.hosts, "--rendezvous", self.rendezvous, *(["--spare"] if index is None else ["--host-index", index])]
        self.environment["MACHINE"] = str(machine)
        (self.folder / f"events{machine}").unlink(missing_ok=True)
        return self.start(machine, self.network[machine], ["run", "-n", self.ranks, *role * (self.hosts > 1), *options,
                                                           "--event-log", self.folder / f"events{machine}", "--", *program])

    def start_drain(self, machine: int, index: int) -> Started:
        self._started.append(Started([*self.network[machine].enter, self.halyard, "drain", index], self.environment,
                                     self.folder / f"drain-{next(self._numbers)}.log"))
        return self._started[-1]

    def running(self) -> list[int]:
        return [machine for machine, launcher in self.launchers.items() if not launcher.exited]

    def has_logged(self, machine: int, event: str) -> bool:
        log = self.folder / f"events{machine}"
        return log.exists() and f" {event}" in log.read_text()

    def everything_said(self) -> str:
        return "".join(each.out for each in self._started)

    def processes(self, machines: Iterable[int]) -> list[int]:
        return self.network.processes([self.network[machine] for machine in machines])

    def signal(self, number: int, machines: Iterable[int]) -> None:
        send_signal(self.processes(machines), number)

    def kill_all(self, machines: list[int]) -> None:
        self.signal(signal.SIGSTOP, machines)
        until(lambda: self.signal(signal.SIGKILL, machines) or not self.processes(machines), "killed processes to go")

    def power_off(self, machines: list[int]) -> None:
        """They fall silent, and close no connection."""
        for machine in machines:
            self.network[machine].plug(False)
        self.kill_all(machines)

    def power_on(self, machine: int) -> None:
        self.network[machine].output("ss", "-Kt", "state", "connected")
        self.network[machine].plug(True)

    def await_end(self, seconds: float = HANG_SECONDS) -> None:
        """Every command must exit, and leave no process."""
        until(lambda: all(each.exited for each in self._started), lambda: f"the job's end: a hang on the machines {self.running()}", seconds, 0.1)
        until(lambda: not self.network.processes(self.network), "a process that was left behind", seconds, 0.05)

    def close(self) -> None:
        with contextlib.suppress(TimedOut):
            self.kill_all(list(range(len(self.network))))
        super().close()
