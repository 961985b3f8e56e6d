"""A command that a test has started, its output, and the processes that descend from it."""
import contextlib
import os
import re
import secrets
import signal
import subprocess
import sys
import tempfile
from pathlib import Path

from .waiting import HANG_SECONDS, expect, until


def send_signal(pids, number):
    """Skips processes that have exited."""
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def processes_with(*variables):
    """The living processes whose environment holds all of `variables`, each given as NAME=VALUE."""
    found = []
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            if {variable.encode() for variable in variables} <= set((folder / "environ").read_bytes().split(b"\0")):
                found.append(int(folder.name))
        except OSError:
            pass  # it has just exited, or is another user's
    return found


class Started:
    """A running command. A unique variable in its environment identifies everything that descends from it."""

    def __init__(self, command, environment, log=None, **popen_arguments):
        """Both output streams are appended to the file `log`, and then read as `out`. Without it they stay apart."""
        self.log = log
        self._final_text = {}  # by stream, once the files are closed
        self._files = {"stdout": open(log, "a+b") if log else tempfile.TemporaryFile("a+b"),
                       "stderr": tempfile.TemporaryFile("a+b")}
        mark = secrets.token_hex()
        self._mark = f"TEST_MARK={mark}"
        streams = {"stdin": subprocess.DEVNULL} | self._files | ({"stderr": subprocess.STDOUT} if log else {})
        # The kernel hangs up a stopped process if its group loses its last parent outside it, as any test's exit may cause.
        group = {} if popen_arguments.get("start_new_session") or sys.version_info < (3, 11) else {"process_group": 0}
        self.process = subprocess.Popen(list(map(str, command)), env=environment | {"TEST_MARK": mark},
                                        **streams | group | popen_arguments)

    def _text(self, name):
        if self._files[name].closed:
            return self._final_text[name]
        file = self._files[name].fileno()
        return os.pread(file, os.fstat(file).st_size, 0).decode(errors="replace")

    out = property(lambda self: self._text("stdout"))
    err = property(lambda self: self._text("stderr"))
    last_word = property(lambda self: self.err.splitlines()[-1])
    exited = property(lambda self: self.process.poll() is not None)

    def __str__(self):
        return f"\n{self.process.args}\n{self.out[-3000:]}{self.err[-3000:]}"

    def wait_for(self, pattern, times=1):
        """Waits until the output has matched a regular expression so many times."""
        def said():
            exited = self.exited
            enough = len(re.findall(pattern, self.out + self.err)) >= times
            expect(enough or not exited, f"it exited without saying '{pattern}' {times} times: {self}")
            return enough
        until(said, lambda: f"'{pattern}' {times} times: {self}")

    def wait(self, seconds=HANG_SECONDS):
        """Returns the exit status."""
        until(lambda: self.exited, lambda: f"an exit: {self}", seconds)
        return self.process.returncode

    def descendants(self):
        return [pid for pid in processes_with(self._mark) if pid != self.process.pid]

    def pids_of(self, rank):
        return processes_with(self._mark, f"HALYARD_RANK={rank}")

    def signal_all(self, number):
        send_signal([self.process.pid, *self.descendants()], number)

    def close(self):
        if not self.exited:
            self.signal_all(signal.SIGKILL)
        self.process.wait()
        self._final_text = {name: self._text(name) for name in self._files}
        for file in self._files.values():
            file.close()
