"""A run of `halyard check` across the machines of a Network, and the record of what was done to it."""

import json
import re
import signal
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from harness import Failed, Job, TimedOut, expect, send_signal, until


def report_of(output):
    lines = output.strip().splitlines()
    expect(lines and lines[-1].startswith("{"), f"no report came:\n{output[-2000:]}")
    return json.loads(lines[-1])


def expect_clean(report):
    expect(report["violations"] == 0 and report["false_failures"] == 0, "\n".join(report["complaints"]))
    expect(not report["excused"], "\n".join(["late, behind a wait for the disk of the records:", *report["excused"]]))
    expect(report["puts"] > 0, "there was no load")
    return report


class NetworkJob(Job):
    """A scenario's job. Host I starts on machine I of the network, and logs to a new folder."""

    def __init__(self, setting, network, hosts, ranks, environment=None):
        super().__init__(hosts, ranks, network[:hosts], Path(tempfile.mkdtemp(dir=setting.folder)), setting.halyard,
                         environment, start_new_session=True)
        self.network = network
        self.records = Path(tempfile.mkdtemp(dir=setting.records))

    def judge(self):
        judged = subprocess.run([self.halyard, "check", "--json", "--judge", self.folder, self.records],
                                stdout=subprocess.PIPE, text=True)
        return report_of(judged.stdout)

    def launcher_ports(self) -> set[str]:
        """The TCP ports at which the launchers listen."""
        return {line.split()[3].rsplit(":", 1)[1] for machine in self.network
                for line in machine.output("ss", "-tlnpH").splitlines()
                if any(f"pid={launcher.process.pid}," in line for launcher in self.launchers.values())}

    def relays(self) -> set[tuple[str, str]]:
        """The address and port of each. A launcher keeps no other socket for UDP."""
        return {tuple(line.split()[3].rsplit(":", 1)) for host, launcher in self.launchers.items()
                for line in self.machines[host].output("ss", "-ulnpH").splitlines() if f"pid={launcher.process.pid}," in line}

    def to_relays(self) -> list[str]:
        """Matches what ranks send to relays."""
        return [f"ip daddr {address} meta l4proto {{ tcp, udp }} th dport {port}" for address, port in self.relays()]

    def machines_of(self, hosts):
        return [self.machines[host] for host in hosts]


class CheckJob(NetworkJob):
    def __init__(self, setting, network, hosts, ranks, options, environment=None):
        """Unless `options` say otherwise, it injects no faults of its own and runs until `finish`."""
        super().__init__(setting, network, hosts, ranks, environment)
        self.options = {"seed": setting.seed, "faults": "outside", "seconds": 7200, **options}
        self._records = {}  # by host
        self._read = Counter()  # by file: how many bytes
        self._latest = {}  # by file: its last event
        self._joined = {}  # by file: that event

    def start_all(self):
        for host in range(self.hosts):
            self.start_host(host)
        self.await_running()
        return self

    def start_host(self, host):
        """On an empty disk."""
        self._records[host] = Path(tempfile.mkdtemp(prefix=f"host{host}-", dir=self.records))
        options = [f"--{name}={value}" for name, value in self.options.items()]
        self.launch(host, "check", "--json", "--records", self._records[host], *options)

    def event_files_on(self, host):
        return sorted(self._records[host].glob("*.events"))

    def record_fault(self, name, kind, at, until, hosts, others=(), others_may_fail=True):
        fault = {"name": name, "kind": kind, "at": at, "until": until, "hosts": list(hosts), "others": list(others),
                 "others_may_fail": others_may_fail}
        with open(self.folder / "outside.faults", "a") as file:
            print(json.dumps(fault), file=file)

    def _latest_event(self, path):
        with open(path, "rb") as file:
            file.seek(self._read[path])
            lines = file.read().split(b"\n")[:-1]
        for line in lines:
            self._read[path] += len(line) + 1
            self._latest[path] = json.loads(line)
            if self._latest[path]["kind"] == "joined":
                self._joined[path] = self._latest[path]
        return self._latest.get(path, {})

    def _ranks_evicted_twice(self) -> set[int]:
        """The launchers may take two cuts for one that lasts, and leave such a rank a guest."""
        said = Counter()
        for launcher in self.launchers.values():
            said |= Counter(re.findall(r"so rank (\d+) is evicted; restarting", launcher.out))
        return {int(rank) for rank, times in said.items() if times > 1}

    def _idle_ranks(self):
        """The ranks that are not at work in the newest incarnation, where they are to stay."""
        may_be_guests = self._ranks_evicted_twice()
        working = {}  # by rank: its incarnation
        for host in range(self.hosts):
            for rank, path in {int(path.name.split("-")[0]): path for path in self.event_files_on(host)}.items():
                if self._latest_event(path).get("kind") in ("resumed", "computed") and (
                        rank in may_be_guests or not self._joined[path].get("is_guest")):
                    working[rank] = max(working.get(rank, 0), self._joined[path]["process"]["incarnation"])
        return [rank for rank in range(self.ranks) if rank not in working or working[rank] < max(working.values())]

    def await_running(self, seconds=70):
        try:
            until(lambda: not self._idle_ranks() or any(launcher.exited for launcher in self.launchers.values()),
                  "every rank to run", seconds, interval=0.1)
            running = not any(launcher.exited for launcher in self.launchers.values()) or not self._idle_ranks()
        except TimedOut:
            running = False
        if not running:
            idle = self._idle_ranks()
            raise Failed("\n".join([f"the job is not running: ranks {idle[:20]}", *self.judge()["complaints"]]))

    def finish(self, stop=True, success=True):
        """Ends the job, and returns the judge's report on all its records together."""
        if stop:
            for folder in self._records.values():
                (folder / "stop").touch()
        try:
            self.await_exit(100 if stop else self.options["seconds"] + 100, success)
        except Failed as failure:
            send_signal(self.network.processes(self.machines), signal.SIGKILL)
            raise Failed("\n".join([str(failure), *self.judge()["complaints"]])) from None
        # The records cannot tell a crash from the launcher's ending a process that has not joined.
        crash = re.search(r".*\bSIG(SEGV|BUS|ABRT|ILL|FPE)\b.*", self.output())
        expect(not crash, f"a rank crashed: {crash and crash[0]}")
        return expect_clean(self.judge())
