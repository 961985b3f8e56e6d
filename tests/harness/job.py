"""A job under a test's control: one `halyard` launcher for each host, on loopback or on the machines of a Network."""
import itertools
import os
import re
import secrets
import signal
import socket
import time
from pathlib import Path

from .process import Started, send_signal
from .waiting import HANG_SECONDS, expect, until

RENDEZVOUS_PORT = 7000  # on a Machine, which has all its ports to itself


def program(name):
    """The path of one of the build's programs. CMake sets BINARIES for each test."""
    return str(Path(os.environ["BINARIES"]) / name)


def test_program(name):
    return str(Path(os.environ["BINARIES"]).parent / "tests/bin" / name)


def reserve_port(address="127.0.0.1"):
    """Returns a socket that is bound but does not listen. That keeps other tests off its port, and a launcher can
    bind the port all the same."""
    holder = socket.socket()
    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    holder.bind((address, 0))
    return holder


class Job:
    """Host I runs on `machines[I]`, and a test may change that list to move it. With no machines, all use loopback.

    The attributes `environment`, `rendezvous` and `prefix` apply to the launchers that are started afterwards.
    """

    def __init__(self, hosts, ranks=None, machines=None, folder=None, halyard=None, environment=None, **popen_arguments):
        """Each launcher logs to a file in `folder`, if there is one."""
        self.hosts, self.ranks, self.folder = hosts, ranks, folder
        self.machines = machines and list(machines)
        self.halyard = halyard or program("halyard")
        self.environment = os.environ | {"HALYARD_SECRET": secrets.token_hex(16)} | (environment or {})
        self.prefix = []  # words before the command, such as taskset's
        self.launchers = {}  # by host: its latest launcher
        self._started = []
        self._numbers = itertools.count(1)
        self._popen_arguments = popen_arguments
        self._port = None if machines else reserve_port()
        self.rendezvous = "%s:%d" % ((self.machines[0].address, RENDEZVOUS_PORT) if machines else self._port.getsockname())

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.close()

    def __str__(self):
        return "".join(f"\n{launcher.out}{launcher.err}" for launcher in self.launchers.values())

    def close(self):
        """Kills whatever is left of the job."""
        for launcher in self._started:
            launcher.close()
        if self._port:
            self._port.close()

    def host_arguments(self, host):
        """The options that say which host of which job a launcher is."""
        return ["--hosts", self.hosts, "--host-index", host, "--rendezvous", self.rendezvous]

    def start(self, name, machine, arguments):
        """Starts `halyard ARGUMENTS...` on a machine, or here if that is None, as `launchers[name]`."""
        log = self.folder and self.folder / f"host{name}-{next(self._numbers)}.log"
        command = [*self.prefix, *(machine.enter if machine else []), self.halyard, *arguments]
        self._started.append(launcher := Started(command, self.environment, log, **self._popen_arguments))
        self.launchers[name] = launcher
        return launcher

    def launch(self, host, *command, program=()):
        """Starts `halyard COMMAND... -- PROGRAM...` as that host, for the first time or as a replacement."""
        arguments = [*command, "-n", self.ranks, *self.host_arguments(host), *(["--", *program] if program else [])]
        return self.start(host, self.machines and self.machines[host], arguments)

    def launch_all(self, *command, program=()):
        for host in range(self.hosts):
            self.launch(host, *command, program=program)
        return self

    def launch_spare(self, name, machine, *command, program=()):
        """Starts a spare host as `launchers[name]`."""
        arguments = [*command, "-n", self.ranks, "--hosts", self.hosts, "--spare", "--rendezvous", self.rendezvous]
        return self.start(name, machine, arguments + (["--", *program] if program else []))

    def output(self):
        return "".join(launcher.out for launcher in self.launchers.values())

    def await_matches(self, pattern, times, seconds=HANG_SECONDS):
        """Waits until the output has matched a regular expression so many times, and returns the matches."""
        until(lambda: len(re.findall(pattern, self.output())) >= times,
              lambda: f"'{pattern}' {times} times:\n{self.output()[-2000:]}", seconds, interval=0.1)
        return re.findall(pattern, self.output())

    def pid_of(self, rank):
        """The process that the launcher started as that rank, and not one of its children."""
        pids = {pid for launcher in self.launchers.values() for pid in launcher.pids_of(rank)}
        first = [pid for pid in pids if _parent_of(pid) not in pids | {None}]
        expect(first, f"rank {rank} is not running: {self}")
        return first[0]

    def kill(self, *ranks):
        """Stops them all first, so that none outlives another. Returns the time just before the fault, as `pause` does."""
        pids = [self.pid_of(rank) for rank in ranks]
        began = time.time()
        send_signal(pids, signal.SIGSTOP)
        send_signal(pids, signal.SIGKILL)
        return began

    def pause(self, rank):
        pid, began = self.pid_of(rank), time.time()
        os.kill(pid, signal.SIGSTOP)
        return began

    def await_exit(self, seconds, success=True):
        """Every launcher must exit within the time, all with status 0 or all with another."""
        deadline = time.monotonic() + seconds
        for host, launcher in self.launchers.items():
            status = launcher.wait(max(0, deadline - time.monotonic()))
            expect((status == 0) == success, f"host {host} ended with status {status}:{launcher}")


def _parent_of(pid):
    try:
        return int(Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[1])
    except OSError:
        return None


class LoopbackJob(Job):
    """`halyard VERB... ARGUMENTS...`, started at once on every host. The arguments include -n."""

    LONGEST = 240  # seconds; these jobs compute, and may run under a sanitizer

    def __init__(self, verb, arguments, hosts=1, **environment):
        super().__init__(hosts, environment=environment)
        for host in range(hosts):
            self.start(host, None, [*verb, *(self.host_arguments(host) if hosts > 1 else []), *arguments])

    # Host 0's lines come last, since rank 0 prints a job's result.
    lines = property(lambda self: [line for each in reversed(self._started) for line in each.out.splitlines()])
    errors = property(lambda self: [line for each in reversed(self._started) for line in each.err.splitlines()])

    def count(self, text):
        return sum(text in line for line in self.lines)

    def wait_for(self, text, times=1):
        until(lambda: all(launcher.exited for launcher in self._started) or self.count(text) >= times,
              lambda: f"'{text}' {times} times: {self}", self.LONGEST, interval=0.001)
        expect(self.count(text) >= times, f"the job did not say '{text}' {times} times: {self}")

    def finish(self):
        """Waits for the job's end, and returns the worst of the launchers' exit statuses."""
        return max((launcher.wait(self.LONGEST) for launcher in self.launchers.values()), key=abs)
