"""A run of `halyard check` across the machines of a Network, and the record of what was done to it."""

import contextlib
import json
import os
import secrets
import signal
import subprocess
import tempfile
import time
from collections import Counter
from pathlib import Path

RENDEZVOUS_PORT = 7000


class Failed(Exception):
    """The system broke a promise, or the test did not do what it claims."""


def expect(condition, complaint):
    if not condition:
        raise Failed(complaint)


def report_of(output):
    lines = output.strip().splitlines()
    expect(lines and lines[-1].startswith("{"), f"no report came:\n{output[-2000:]}")
    return json.loads(lines[-1])


def expect_clean(report):
    expect(report["violations"] == 0 and report["false_failures"] == 0, "\n".join(report["complaints"]))
    expect(report["puts"] > 0, "there was no load")
    return report


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Launchers:
    """One `halyard` command on each host. Host I starts on machine I."""

    def __init__(self, setting, network, hosts, ranks, environment=None):
        self.setting = setting
        self.network = network
        self.hosts = hosts
        self.ranks = ranks
        self.folder = Path(tempfile.mkdtemp(dir=setting.folder))
        self.environment = {**os.environ, "HALYARD_SECRET": secrets.token_hex(16), **(environment or {})}
        self.machine_of = list(range(hosts))
        self.running = {}  # by host: the launcher, and its log
        self.prefix = []
        self._count = 0

    def launch(self, host, *command, program=()):
        self._count += 1
        log = self.folder / f"host{host}-{self._count}.log"
        place = ["-n", self.ranks, "--hosts", self.hosts, "--host-index", host,
                 "--rendezvous", f"{self.network.address(0)}:{RENDEZVOUS_PORT}"]
        line = [*self.prefix, *self.network.enter(self.machine_of[host]), self.setting.halyard, *command, *place]
        line += ["--", *program] if program else []
        with open(log, "w") as output:
            process = subprocess.Popen(list(map(str, line)), env=self.environment, stdin=subprocess.DEVNULL,
                                       stdout=output, stderr=output, start_new_session=True)
        self.running[host] = (process, log)

    def output(self):
        return "".join(log.read_text() for _, log in self.running.values())

    def await_exit(self, seconds, success=True):
        deadline = time.time() + seconds
        for host, (process, log) in self.running.items():
            try:
                status = process.wait(max(0, deadline - time.time()))
            except subprocess.TimeoutExpired:
                raise Failed(f"host {host} did not end; see {log}") from None
            expect((status == 0) == success, f"host {host} ended with status {status}:\n{log.read_text()[-3000:]}")


class Job(Launchers):
    def __init__(self, setting, network, hosts, ranks, options, environment=None):
        """Unless `options` say otherwise, it injects no faults of its own and runs until `finish`."""
        super().__init__(setting, network, hosts, ranks, environment)
        self.options = {"seed": setting.seed, "faults": "outside", "seconds": 7200, **options}
        self._records = {}  # by host
        self._read = Counter()  # by file: how many bytes
        self._latest = {}  # by file: its last event

    def start(self):
        for host in range(self.hosts):
            self.start_host(host)
        self.await_running()
        return self

    def start_host(self, host):
        """On an empty disk."""
        self._records[host] = Path(tempfile.mkdtemp(prefix=f"host{host}-", dir=self.folder))
        options = [f"--{name}={value}" for name, value in self.options.items()]
        self.launch(host, "check", "--json", "--records", self._records[host], *options)

    def machines(self, hosts):
        return [self.machine_of[host] for host in hosts]

    def lives_on(self, host):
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
        if lines:
            self._read[path] += sum(len(line) + 1 for line in lines)
            self._latest[path] = json.loads(lines[-1])
        return self._latest.get(path, {})

    def _idle_ranks(self):
        """The ranks whose newest process is not at work."""
        idle = set(range(self.ranks))
        for host in range(self.hosts):
            newest = {int(path.name.split("-")[0]): path for path in self.lives_on(host)}
            idle -= {rank for rank, path in newest.items()
                     if self._latest_event(path).get("kind") in ("resumed", "computed")}
        return sorted(idle)

    def await_running(self, seconds=70):
        deadline = time.time() + seconds
        while idle := self._idle_ranks():
            if time.time() > deadline or any(process.poll() is not None for process, _ in self.running.values()):
                raise Failed("\n".join([f"the job is not running: ranks {idle[:20]}", *self.judge()["complaints"]]))
            time.sleep(0.1)

    def judge(self):
        judged = subprocess.run([self.setting.halyard, "check", "--json", "--judge", self.folder],
                                stdout=subprocess.PIPE, text=True)
        return report_of(judged.stdout)

    def finish(self, stop=True, success=True):
        """Ends the job, and returns the judge's report on all its records together."""
        if stop:
            for folder in self._records.values():
                (folder / "stop").touch()
        try:
            self.await_exit(100 if stop else self.options["seconds"] + 100, success)
        except Failed as failure:
            send_signal(self.network.processes(self.machine_of), signal.SIGKILL)
            raise Failed("\n".join([str(failure), *self.judge()["complaints"]])) from None
        return expect_clean(self.judge())
