"""A run of `halyard check --load stencil` whose ranks move between machines, and what its records say so far."""

import json
import signal
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path

from check_job import NetworkJob, expect_clean
from harness import Failed, TimedOut, expect, send_signal, until

RUNNING_SECONDS = 70  # longer than the start-up deadline, so that the library gives up first


@dataclass
class Process:
    """One rank in one incarnation, as far as its record has been read."""
    machine: int
    offset: int = 0
    rank: int = -1
    incarnation: int = -1
    host: int = -1
    last: dict = field(default_factory=dict)  # for each kind of event, the time of the latest
    steps: dict = field(default_factory=dict)  # and the step that it gave
    kind: str = ""  # of the latest event

    def identity(self):
        return {"rank": self.rank, "incarnation": self.incarnation, "host": self.host}

    @property
    def working(self):
        return self.kind in ("resumed", "saving", "saved")


class MovingJob(NetworkJob):
    """Machine I starts as host I, and the rest as spares. `launchers` and all faults go by machine."""

    def __init__(self, setting, network, hosts, ranks, options, environment=None):
        super().__init__(setting, network, hosts, ranks, environment)
        self.options = {"load": "stencil", "seed": setting.seed, "faults": "outside", "seconds": 7200, **options}
        self.processes = {}  # by the path of its record
        self._records = {}  # by machine: the folders of all its launchers
        self._off = set()

    def start_all(self):
        for machine in range(len(self.network)):
            self.boot(machine, machine if machine < self.hosts else None)
        self.await_running()
        return self

    def boot(self, machine, index=None):
        """Starts a launcher with an empty disk: as the host with that index, or as a spare."""
        if machine in self._off:
            self._off.remove(machine)
            self.network[machine].reset_connections()
            self.network[machine].plug(True)
        records = Path(tempfile.mkdtemp(prefix=f"machine{machine}-", dir=self.records))
        self._records.setdefault(machine, []).append(records)
        role = ["--spare"] if index is None else ["--host-index", index]
        self.start(machine, self.network[machine],
                   ["check", "--json", "--records", records, "--machine", machine, "-n", self.ranks, "--hosts", self.hosts,
                    "--rendezvous", self.rendezvous, *role, *(f"--{name}={value}" for name, value in self.options.items())])

    def signal(self, number, machines):
        send_signal(self.network.processes([self.network[machine] for machine in machines]), number)

    def power_off(self, machines):
        """They fall silent, and not even a reset gets out."""
        self.signal(signal.SIGSTOP, machines)
        for machine in machines:
            self.network[machine].plug(False)
            self._off.add(machine)
        self.signal(signal.SIGKILL, machines)
        for machine in machines:
            self.launchers.pop(machine).wait()

    def record_fault(self, name, kind, at, until=None, **target):
        """`target` is `machines`, `process`, or `hosts` and `others`."""
        if "machines" in target:
            target["machines"] = list(map(str, target["machines"]))
        with open(self.folder / "outside.faults", "a") as file:
            print(json.dumps({"name": name, "kind": kind, "at": at, "until": until or time.time(), **target}), file=file)

    def read_records(self):
        for machine, folders in self._records.items():
            for path in folders[-1].glob("*.events"):
                process = self.processes.setdefault(path, Process(machine))
                if path.stat().st_size > process.offset:
                    self._read_events(path, process)
        return list(self.processes.values())

    @staticmethod
    def _read_events(path, process):
        with open(path, "rb") as file:
            file.seek(process.offset)
            lines = file.read().split(b"\n")[:-1]
        for line in lines:
            process.offset += len(line) + 1
            event = json.loads(line)
            process.kind = event["kind"]
            process.last[process.kind] = event["time"]
            process.steps[process.kind] = event.get("step", 0)
            if process.kind in ("started", "joined"):
                process.rank, process.incarnation, process.host = map(event["process"].get, ("rank", "incarnation", "host"))

    def members(self):
        """By rank, the process that joined last."""
        joined = [process for process in self.read_records() if "joined" in process.last]
        return {process.rank: process for process in sorted(joined, key=lambda process: process.incarnation)}

    def busy_machines(self):
        return sorted({process.machine for process in self.members().values()})

    def spare_machines(self):
        return sorted(set(self.launchers) - set(self.busy_machines()))

    def index_of(self, machine):
        return next(process.host for process in self.members().values() if process.machine == machine)

    def await_event(self, kind, since, chosen=lambda process: True):
        """Returns the first process that is seen to have recorded such an event after that time."""
        def found():
            return next((each for each in self.read_records() if each.last.get(kind, 0) > since and chosen(each)), None)
        return self._await(found, f"a process to record '{kind}'", interval=0.002)

    def await_running(self, without=()):
        """Waits until every rank is at work, in one incarnation, and none is on one of those machines."""
        def running():
            members = self.members().values()
            return (len(members) == self.ranks and len({each.incarnation for each in members}) == 1
                    and all(each.working and each.machine not in without for each in members))
        self._await(running, f"every rank to run, and none on the machines {list(without)}")

    def _await(self, condition, what, interval=0.05):
        try:
            return until(condition, what, RUNNING_SECONDS, interval)
        except TimedOut as failure:
            raise Failed("\n".join([str(failure), self.last_words(), *self.judge()["complaints"]])) from None

    def last_words(self):
        return "\n".join(f"machine {machine}: {line[:200]}" for machine, launcher in self.launchers.items()
                         for line in launcher.out.splitlines()[-3:])

    def stop(self):
        for machine in self.busy_machines():
            (self._records[machine][-1] / "stop").touch()

    def finish(self):
        """Every launcher, spares included, must exit with 0. Returns the judge's report on all the records."""
        self.stop()
        self.await_exit(100)
        report = expect_clean(self.judge())
        expect("lost" not in report["restores"], f"the job had to start again, though it never lost three hosts: {report}")
        return report
