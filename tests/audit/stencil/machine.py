"""One machine of a job, as its operator sees it: a launcher to start, processes to signal, and peers to block."""
import contextlib
import json
import os
import pathlib
import shutil
import signal
import subprocess
import time

import records
from harness import Started, send_signal

RENDEZVOUS_HOSTS = 3


class Operator:
    def __init__(self, options, number, addresses, enter=()):
        """`addresses` are those of the hosts and then of the spares. `enter` goes before each command."""
        self.options, self.number, self.addresses, self.enter = options, number, addresses, list(enter)
        self.folder = pathlib.Path(options.records).resolve()
        self.disk = pathlib.Path(options.disks or self.folder / "disks") / ("shared" if options.shared else str(number))
        self.disk.mkdir(parents=True, exist_ok=True)
        self.usual_index = number if number < options.hosts else None
        self.job, self.launcher, self.blocked = 0, None, []
        if self.run("ip", "rule").stdout.startswith("0:"):  # make room for rules that come before local delivery
            self.run("ip", "-batch", "-", input="rule add pref 100 lookup local\nrule del pref 0\n", check=True)

    def run(self, *command, **more):
        return subprocess.run([*self.enter, *map(str, command)], capture_output=True, text=True, **more)

    def environment(self):
        compress = self.options.compress
        return os.environ | {"AUDIT_MACHINE": str(self.number), "AUDIT_JOB": str(self.job),
                             "HALYARD_COMPRESS": compress[self.number % len(compress)]}

    def start(self, index):
        """With None it starts a spare."""
        options = self.options
        role = ["--spare"] if index is None else ["--host-index", index]
        rendezvous = ",".join(f"{address}:{options.port}" for address in self.addresses[:RENDEZVOUS_HOSTS])
        guests = [] if options.max_guests is None else ["--max-guests", options.max_guests]
        command = [*self.enter, options.halyard, "run", "-n", options.hosts * options.ranks_per_host,
                   "--hosts", options.hosts, *role, "--rendezvous", rendezvous, "--restarts", options.restarts,
                   *guests, *["--checkpoint-dir", "checkpoints"] * options.checkpoint_dir,
                   "--", *options.client.split(), self.folder, *options.arguments]
        self.log = self.folder / f"machine{self.number}.log"
        with open(self.log, "a") as log:
            print(f"--- started at {time.time():.2f} with {role}", file=log)
        self.launcher = Started(command, self.environment(), self.log, cwd=self.disk)

    def ranks(self):
        """The processes that run here, as {rank: pid}."""
        found = {}
        for pid in self.launcher.descendants():
            with contextlib.suppress(OSError):
                for variable in pathlib.Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                    if variable.startswith(b"HALYARD_RANK="):
                        found[int(variable.partition(b"=")[2])] = pid
        return found

    def index(self):
        """The host index that it holds, if the job has no guests."""
        return min((rank // self.options.ranks_per_host for rank in self.ranks()), default=None)

    def pids(self):
        return [] if self.launcher.exited else [self.launcher.process.pid, *self.launcher.descendants()]

    def kill(self):
        pids = self.pids()
        send_signal(pids, signal.SIGSTOP)
        send_signal(pids, signal.SIGKILL)
        self.launcher.close()

    def empty_disk(self):
        if not self.options.shared:
            shutil.rmtree(self.disk / "checkpoints", ignore_errors=True)

    def drain(self, index, expected):
        """Returns the command's exit status, or None if it hung."""
        try:
            status = self.run(self.options.halyard, "drain", index, "--pid", self.launcher.process.pid,
                              env=self.environment(), timeout=60).returncode
        except subprocess.TimeoutExpired:
            status = None
        self.note_exit("halyard drain", status, expected)
        return status

    def block(self, machines):
        """Silently drops what comes from these machines."""
        rules = [f"pref 10 iif {self.options.interface} from {self.addresses[other]} blackhole" for other in machines]
        rules = [rule for rule in rules if rule not in self.blocked]
        self.blocked += rules
        self.run("ip", "-batch", "-", input="".join(f"rule add {rule}\n" for rule in rules), check=True)

    def heal(self):
        self.run("ip", "-batch", "-", input="".join(f"rule del {rule}\n" for rule in self.blocked), check=True)
        self.blocked = []

    @contextlib.contextmanager
    def noted(self, kind, fails, ranks=None, **more):
        """Without `ranks` the fault is of the whole machine. The start is taken before the harm is done."""
        fault = {"kind": kind, "fails": fails, "machine": self.number, "whole": ranks is None,
                 "ranks": sorted(self.ranks()) if ranks is None else ranks, "at": time.time(), **more}
        try:
            yield fault
        finally:
            records.note_fault(self.folder, {"until": time.time()} | fault)

    def note_exit(self, what, status, expected):
        with open(self.folder / "commands.exits", "a") as file:
            print(json.dumps({"what": what, "machine": self.number, "at": time.time(), "status": status,
                              "expected": expected}), file=file)

    def await_exit(self, what, expected, seconds):
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.launcher.process.wait(seconds)
        self.note_exit(what, self.launcher.process.poll(), expected)
        self.kill()

    def finish(self):
        send_signal(self.ranks().values(), signal.SIGUSR1)
        self.await_exit("a launcher at the end of the job", 0, 75)
