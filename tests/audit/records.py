"""Reads what the clients recorded, and the faults that were noted beside it."""
import gzip
import json
import pathlib
import re
import threading

TICK = 0.0002  # records round their times
STATES = ("joined", "running", "told", "out", "gave up", "finished")


class Process:
    def __init__(self, events):
        self.events = events
        self.rank, self.pid, self.started = events[0]["rank"], events[0]["pid"], events[0]["at"]

    def __str__(self):
        return f"rank {self.rank} (incarnation {self.joined.get('incarnation', 'unknown')})"

    @property
    def joined(self):
        return self.first("joined") or {}

    def all(self, *kinds):
        return [event for event in self.events if event["event"] in kinds]

    def first(self, kind, after=0):
        return next((event for event in self.events if event["event"] == kind and event["at"] >= after), None)

    def state(self, at=float("inf")):
        """The last event up to `at` that says what the process is doing."""
        states = (event for event in reversed(self.events) if event["event"] in STATES and event["at"] <= at)
        return next(states, {"event": "started", "at": self.started})


def parse(data):
    """A line with no end is still being written."""
    return [json.loads(line) for line in data.split(b"\n")[:-1]]


def read(folders, suffix):
    """One list for each file, plain or gzipped, anywhere under the folders."""
    paths = sorted(path for folder in folders for path in pathlib.Path(folder).rglob(f"*{suffix}*"))
    files = [parse(gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()) for path in paths]
    return [lines for lines in files if lines]


def load(folders):
    """The processes and the faults, each in order of time."""
    processes = sorted(map(Process, read(folders, ".record")), key=lambda process: process.started)
    return processes, sorted((fault for lines in read(folders, ".faults") for fault in lines), key=lambda f: f["at"])


def crashes(folders):
    """As violations: what the launchers said of ranks that died of signals which no fault sends."""
    lines = (line for folder in folders for path in pathlib.Path(folder).rglob("*.log")
             for line in path.read_text(errors="replace").splitlines())
    return [f"No crash: {line}" for line in lines if re.search(r"killed by SIG(SEGV|ABRT|BUS|ILL|FPE)", line)]


def note_fault(folder, fault):
    """`fault` has a `kind`, the times `at` and `until`, the `ranks` that it hit, and which of them it `fails`: all,
    some, any (they may fail, and need not) or none. If `cut` is set, they are awake, and must be told too."""
    with open(pathlib.Path(folder) / "injected.faults", "a") as file:
        print(json.dumps(fault), file=file)


class Tail:
    """Follows the records of a job that is running."""

    def __init__(self, folder):
        self.folder, self.offsets, self.events = pathlib.Path(folder), {}, {}
        self._lock = threading.Lock()

    def everyone(self) -> list[Process]:
        with self._lock:
            for path in self.folder.glob("*.record"):
                with open(path, "rb") as file:
                    file.seek(self.offsets.get(path, 0))
                    data = file.read()
                self.offsets[path] = self.offsets.get(path, 0) + data.rfind(b"\n") + 1
                self.events.setdefault(path, []).extend(parse(data))
            return [Process(events) for events in self.events.values() if events]

    def newest(self, joined=True):
        """Each rank's latest process."""
        processes = self.everyone()
        if joined:
            return {p.rank: p for p in sorted((p for p in processes if p.joined), key=lambda p: p.joined["at"])}
        return {p.rank: p for p in sorted(processes, key=lambda p: p.started)}
