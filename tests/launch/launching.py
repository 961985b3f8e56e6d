"""Launchers under a test's control, each as one host of a job that lies wholly on this machine's loopback."""
import fcntl
import os
import secrets
import signal
import socket
import tempfile
import unittest
from pathlib import Path
from typing import BinaryIO

import harness
from harness import HANG_SECONDS, until
from harness.job import reserve_port

HALYARD = harness.program("halyard")
PROGRAMS = Path(harness.test_program(""))
MEMBER = harness.test_program("launch_member")


class Started(harness.Started):
    def signal_rank(self, rank, number):
        (pid,) = (pid for pid in self.pids_of(rank) if os.path.samefile(f"/proc/{pid}/exe", MEMBER))
        os.kill(pid, number)

    def crash(self):
        """The whole host goes at once."""
        for blow in signal.SIGSTOP, signal.SIGKILL:
            self.signal_all(blow)
        self.wait()


class LaunchTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.stop_file = self.folder / "stop"
        self.secret = secrets.token_hex()
        self.port = self.reserve_port()

    def reserve_port(self):
        return self.enterContext(reserve_port("0.0.0.0")).getsockname()[1]

    def full_file(self) -> BinaryIO:
        full = self.enterContext(open(os.memfd_create("full", os.MFD_ALLOW_SEALING), "wb"))
        fcntl.fcntl(full, fcntl.F_ADD_SEALS, fcntl.F_SEAL_GROW)
        return full

    def start(self, command, streams=None, **settings):
        environment = os.environ | {f"HALYARD_{name}": value for name, value in settings.items()}
        started = Started(command, environment, **streams or {})
        self.addCleanup(started.close)
        return started

    def run_job(self, ranks, *program, options=(), before=(), **settings):
        return self.start([*before, HALYARD, "run", "-n", ranks, *options, "--", *program], **settings)

    def host(self, index, hosts, ranks, *program, options=(), rendezvous=None, **settings):
        session = ["--hosts", hosts, "--host-index", index, "--rendezvous", rendezvous or f"127.0.0.1:{self.port}"]
        return self.run_job(ranks, *program, options=[*session, *options], **{"SECRET": self.secret} | settings)

    def spare(self, hosts, ranks, *program, options=(), **settings):
        session = ["--hosts", hosts, "--spare", "--rendezvous", f"127.0.0.1:{self.port}"]
        return self.run_job(ranks, *program, options=[*session, *options], **{"SECRET": self.secret} | settings)

    def hosts(self, hosts, ranks, *program, **keywords):
        return [self.host(index, hosts, ranks, *program, **keywords) for index in range(hosts)]

    def listening(self):
        def answers():
            with socket.socket() as probe:
                return probe.connect_ex(("127.0.0.1", self.port)) == 0
        until(answers, "the rendezvous")

    def expect(self, launchers, status, last_word=None):
        """Each exits with `status` and leaves nothing running."""
        for launcher in launchers if isinstance(launchers, list) else [launchers]:
            self.assertEqual(launcher.wait(), status, launcher)
            if last_word:
                self.assertRegex(launcher.last_word, last_word, launcher)
            until(lambda: not launcher.descendants(), lambda: f"{launcher.descendants()} to go: {launcher}")
