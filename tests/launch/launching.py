"""Launchers under a test's control, each as one host of a job that lies wholly on this machine's loopback."""
import os
import re
import secrets
import signal
import socket
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

PATIENCE = 120  # seconds; only a hang takes this long
HALYARD = str(Path(os.environ["BINARIES"]) / "halyard")
PROGRAMS = Path(os.environ["BINARIES"]).parent / "tests" / "bin"
MEMBER = str(PROGRAMS / "launch_member")


def until(condition, what):
    deadline = time.monotonic() + PATIENCE
    while not (result := condition()):
        assert time.monotonic() < deadline, f"still waiting for {what() if callable(what) else what}"
        time.sleep(0.01)
    return result


def processes_with(*variables):
    """The living processes whose environment holds all of `variables`."""
    found = []
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            if {variable.encode() for variable in variables} <= set((folder / "environ").read_bytes().split(b"\0")):
                found.append(int(folder.name))
        except OSError:
            pass  # it has just exited, or is another user's
    return found


class Started:
    """A command that is running. Everything that descends from it can be found by a mark in the environment."""

    def __init__(self, command, settings, **streams):
        self._files = {name: tempfile.TemporaryFile("a+b") for name in ("stdout", "stderr")}
        mark = secrets.token_hex()
        self._mark = f"TEST_MARK={mark}"
        environment = os.environ | {"TEST_MARK": mark} | {f"HALYARD_{name}": value for name, value in settings.items()}
        self.process = subprocess.Popen(list(map(str, command)), env=environment,
                                        **{"stdin": subprocess.DEVNULL} | self._files | streams)

    def _text(self, name):
        return os.pread(self._files[name].fileno(), 1 << 28, 0).decode()

    out = property(lambda self: self._text("stdout"))
    err = property(lambda self: self._text("stderr"))
    last_word = property(lambda self: self.err.splitlines()[-1])

    def __str__(self):
        return f"\n{self.process.args}\n{self.out[-3000:]}{self.err[-3000:]}"

    def wait_for(self, pattern, times=1):
        def said():
            exited = self.process.poll() is not None
            enough = len(re.findall(pattern, self.out + self.err)) >= times
            assert enough or not exited, f"it exited without saying '{pattern}' {times} times: {self}"
            return enough
        until(said, lambda: f"'{pattern}' {times} times: {self}")

    def wait(self):
        until(lambda: self.process.poll() is not None, lambda: f"an exit: {self}")
        return self.process.returncode

    def descendants(self):
        return [pid for pid in processes_with(self._mark) if pid != self.process.pid]

    def pids_of(self, rank):
        return processes_with(self._mark, f"HALYARD_RANK={rank}")

    def signal_rank(self, rank, number):
        (pid,) = (pid for pid in self.pids_of(rank) if os.path.samefile(f"/proc/{pid}/exe", MEMBER))
        os.kill(pid, number)

    def signal_all(self, number):
        for pid in [self.process.pid, *self.descendants()]:
            try:
                os.kill(pid, number)
            except ProcessLookupError:
                pass

    def close(self):
        if self.process.poll() is None:
            self.signal_all(signal.SIGKILL)
        self.process.wait()
        for file in self._files.values():
            file.close()


class LaunchTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.stop_file = self.folder / "stop"
        self.secret = secrets.token_hex()
        self.port = self.reserve_port()

    def reserve_port(self):
        """Holding a port, unlistened, keeps other tests off it. A launcher can bind it all the same."""
        holder = self.enterContext(socket.socket())
        holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        holder.bind(("0.0.0.0", 0))
        return holder.getsockname()[1]

    def start(self, command, streams=None, **settings):
        started = Started(command, settings, **streams or {})
        self.addCleanup(started.close)
        return started

    def run_job(self, ranks, *program, options=(), before=(), **settings):
        return self.start([*before, HALYARD, "run", "-n", ranks, *options, "--", *program], **settings)

    def host(self, index, hosts, ranks, *program, options=(), rendezvous=None, **settings):
        session = ["--hosts", hosts, "--host-index", index, "--rendezvous", rendezvous or f"127.0.0.1:{self.port}"]
        return self.run_job(ranks, *program, options=[*session, *options], **{"SECRET": self.secret} | settings)

    def hosts(self, hosts, ranks, *program, **keywords):
        return [self.host(index, hosts, ranks, *program, **keywords) for index in range(hosts)]

    def expect(self, launchers, status, last_word=None):
        """Each exits with `status` and leaves nothing running."""
        for launcher in launchers if isinstance(launchers, list) else [launchers]:
            self.assertEqual(launcher.wait(), status, launcher)
            if last_word:
                self.assertRegex(launcher.last_word, last_word, launcher)
            until(lambda: not launcher.descendants(), lambda: f"{launcher.descendants()} to go: {launcher}")
