"""Running jobs from a test, and harming their ranks from outside."""
import os
import secrets
import signal
import socket
import subprocess
import threading
from pathlib import Path

PATIENCE = 240  # seconds; only a hang takes this long


def program(name):
    return str(Path(os.environ["BINARIES"]) / name)


class Job:
    """`halyard VERB... ARGUMENTS...`, started once for each host. The hosts are all this machine."""

    def __init__(self, verb, arguments, hosts=1, **settings):
        self.lines = []
        self.errors = []
        self._news = threading.Condition()
        environment = os.environ | settings | {"HALYARD_SECRET": secrets.token_hex()}
        # Holding the port, unlistened, keeps other tests off it. The launcher can bind it all the same.
        self._port = socket.socket()
        self._port.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        self._port.bind(("127.0.0.1", 0))
        meeting = ["--hosts", hosts, "--rendezvous", "%s:%d" % self._port.getsockname()]
        self._launchers = [
            subprocess.Popen(
                map(str, [program("halyard"), *verb, *(meeting + ["--host-index", host] if hosts > 1 else []), *arguments]),
                env=environment, text=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
            for host in range(hosts)]
        self._readers = [threading.Thread(target=self._read, args=pair) for launcher in self._launchers
                         for pair in ((launcher.stdout, self.lines), (launcher.stderr, self.errors))]
        self._open_streams = len(self._readers)
        for reader in self._readers:
            reader.start()

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for launcher in self._launchers:
            launcher.kill()
            launcher.wait()
        self._port.close()

    def __str__(self):
        return "\n".join(["", *self.lines, *self.errors])

    def _read(self, stream, lines):
        with stream:
            for line in stream:
                with self._news:
                    lines.append(line.rstrip("\n"))
                    self._news.notify_all()
        with self._news:
            self._open_streams -= 1
            self._news.notify_all()

    def count(self, text):
        return sum(text in line for line in self.lines)

    def wait_for(self, text, times=1):
        with self._news:
            self._news.wait_for(lambda: self.count(text) >= times or not self._open_streams, PATIENCE)
            assert self.count(text) >= times, f"the job did not say '{text}' {times} times: {self}"

    def pid_of(self, rank):
        parents = [launcher.pid for launcher in self._launchers]
        for parent in parents:
            for listing in Path(f"/proc/{parent}/task").glob("*/children"):
                for child in map(int, listing.read_text().split()):
                    parents.append(child)
                    try:
                        if f"HALYARD_RANK={rank}".encode() in Path(f"/proc/{child}/environ").read_bytes().split(b"\0"):
                            return child
                    except OSError:
                        pass  # it has just exited
        raise AssertionError(f"rank {rank} is not running: {self}")

    def kill(self, *ranks):
        """Stops them all first, so that none outlives another."""
        pids = [self.pid_of(rank) for rank in ranks]
        for blow in signal.SIGSTOP, signal.SIGKILL:
            for pid in pids:
                os.kill(pid, blow)

    def pause(self, rank):
        os.kill(self.pid_of(rank), signal.SIGSTOP)

    def finish(self):
        """The worst of the launchers' exit statuses."""
        try:
            statuses = [launcher.wait(PATIENCE) for launcher in self._launchers]
        except subprocess.TimeoutExpired:
            raise AssertionError(f"the job hangs: {self}") from None
        for reader in self._readers:
            reader.join()
        return max(statuses, key=abs)
