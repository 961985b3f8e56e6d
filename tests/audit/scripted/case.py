"""One scripted case: a small job of scripted_client.cc, the faults it can inject, and what it demands of the record."""
import collections
import copy
import itertools
import pathlib
import random
import re
import signal
import subprocess
import threading
import time

import records
from audit_job import WAIT_SECONDS, AuditJob
from harness import send_signal, until
from judge import ANSWER, NEXT_CALL

OK, PEER_FAILED, TIMED_OUT, INVALID_ARGUMENT, MISMATCH, BAD_SETTING, NOT_STARTED = 0, 1, 2, 3, 6, 7, 8
NOT_OK = range(1, 256)
EXITED = 1
FAULTS = "kill", "stop", "cut"
READY = "init alloc barrier"

CASES = {}


def scripted_case(promise, **variants):
    """Registers a function of a Case, once for each combination of the values that its other arguments are given."""
    def register(function):
        for values in itertools.product(*variants.values()):
            CASES["-".join(map(str, [function.__name__, *values]))] = promise, function, dict(zip(variants, values))
        return function
    return register


class ScriptedJob(AuditJob):
    """It has one rendezvous, and on one host none. It knows when each launcher ended."""

    def __init__(self, options, restarts, wrapper):
        super().__init__(options, restarts, wrapper, launched=False, launcher_options=())
        self.rendezvous, self.ended = self.rendezvous.split(",")[0], {}

    def host_arguments(self, host):
        return super().host_arguments(host) if self.options.hosts > 1 else []

    def launch(self, host):
        threading.Thread(target=self.watch, args=[super().launch(host).process], daemon=True).start()

    def launch_spare(self):
        launcher = super().launch_spare("spare", self.spare, "run", "--restarts", self.restarts, program=self.program)
        threading.Thread(target=self.watch, args=[launcher.process], daemon=True).start()

    def watch(self, launcher):
        launcher.wait()
        self.ended[launcher] = time.time()

    def pids(self, ranks):
        newest = self.tail.newest(joined=False)
        return [newest[rank].pid for rank in ranks]


class Case:
    def __init__(self, options, name):
        self.options, self.draws = copy.copy(options), random.Random(f"{options.seed} {name}")
        self.options.records, self.options.loss = pathlib.Path(options.records) / name, 0
        self.job, self.faults, self.violations, self.checks, self.slowest = None, collections.Counter(), [], 0, 0

    def open(self, script, parts=None, hosts=3, each=2, restarts=0, wrapper=(), absent=(), environment=None,
             client=None, program=None, **settings):
        """Each rank follows `script`, unless it has one of its own in `parts`. A setting's name omits HALYARD_.

        `client` names another program that follows scripts, beside the usual one. `program` is any other command."""
        if client:
            self.options.client = pathlib.Path(self.options.client).with_name(client) if isinstance(client, str) else client
        self.options.hosts, self.options.ranks_per_host = hosts, each
        self.job = ScriptedJob(self.options, restarts, wrapper)
        self.job.environment |= {f"HALYARD_{name.upper()}": value for name, value in settings.items()}
        self.job.environment |= environment or {}
        self.job.program = program or self.job.program
        if hosts == 1:
            del self.job.environment["HALYARD_SECRET"]
        for rank in self.but():
            self.set_script(rank, (parts or {}).get(rank, script))
        for host in set(range(hosts)) - set(absent):
            self.job.launch(host)

    def tool(self, *words, host=0, prefix=(), **arguments):
        """Runs `halyard WORDS...` on one of the job's machines."""
        command = [*self.job.machines[host].enter, *prefix, self.job.halyard, *map(str, words)]
        return subprocess.run(command, capture_output=True, text=True, timeout=WAIT_SECONDS, **arguments)

    def close(self):
        self.job.close()
        for machine in *self.job.machines, self.job.spare:
            machine.remove()

    def disk(self, size):
        """A folder that holds so many bytes."""
        folder = self.options.records.with_name(f"{self.options.records.name}.disk")
        folder.mkdir(parents=True)
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={size}", "none", folder], check=True)
        return folder.resolve()

    def set_script(self, rank, script):
        """The script of the rank's next process."""
        draft = self.job.folder / "draft"
        draft.write_text(script)
        draft.replace(self.job.folder / f"{rank}.script")

    def set_scripts(self, script):
        """The script of the next incarnation."""
        for rank in self.but():
            self.set_script(rank, script)

    def but(self, *ranks):
        return [rank for rank in range(self.job.size) if rank not in ranks]

    def event(self, kind, rank, word):
        process = self.job.tail.newest(joined=False).get(rank)
        return next((event for event in (process.all(kind) if process else []) if event["word"] == word), None)

    def reach(self, word, ranks=None, kind="calling"):
        """Waits until these ranks are in that call, and returns when the last of them came to it."""
        return max(event["at"] for event in self.await_events(kind, self.but() if ranks is None else ranks, word))

    def await_events(self, kind: str, ranks: list[int], word: str) -> list[dict]:
        """They are read once, since a restart may replace their processes at any moment."""
        def found() -> list[dict]:
            events = [self.event(kind, rank, word) for rank in ranks]
            return events * all(events)

        return until(found, f"ranks {ranks} to reach {word}", WAIT_SECONDS, interval=0.02)

    def signal(self, number, ranks):
        pids, at = self.job.pids(ranks), time.time()
        send_signal(pids, number)
        if number == signal.SIGSTOP:  # on a busy machine, a rank's other threads can go on answering for a while
            until(lambda: all(map(has_stopped, pids)), f"ranks {ranks} to stop", interval=0.001)
        return at

    def release(self, ranks=None):
        """Ends their hold."""
        return self.signal(signal.SIGUSR1, self.but() if ranks is None else ranks)

    def host_of(self, rank):
        return rank // self.options.ranks_per_host

    def inject(self, how, rank):
        """Returns when it began, and the ranks that it hit."""
        self.faults[how] += 1
        if how != "cut":
            return self.signal(signal.SIGKILL if how == "kill" else signal.SIGSTOP, [rank]), [rank]
        at = time.time()
        self.job.machines[self.host_of(rank)].filter("drop", "drop")
        records.note_fault(self.job.folder, {"kind": "cut", "at": at, "in_place": time.time()})
        return at, self.job.ranks_on(self.host_of(rank))

    def heal(self, how, rank):
        at = time.time()
        if how == "stop":
            self.signal(signal.SIGCONT, [rank])
        if how == "cut":
            self.job.machines[self.host_of(rank)].filter()
            records.note_fault(self.job.folder, {"kind": "heal", "at": at, "in_place": time.time()})
        return at

    def require(self, holds, text):
        self.checks += 1
        if not holds:
            self.violations.append(text)

    def returns(self, ranks, word, status, since=None, after=0, within=None, **fields):
        """Each rank's call must end so, from `after` to `within` seconds from `since`, or else from its own start.

        The status and the other fields are each one value, or a collection of those that will do."""
        for rank, call in zip(ranks, self.await_events("called", ranks, word)):
            seconds = call["at"] - (since or call["began"])
            right = all(among(call[name], wanted) for name, wanted in (fields | {"status": status}).items())
            timely = within is None or after - records.TICK <= seconds <= within
            self.require(right and timely, f"rank {rank} had {call} after {seconds:.2f} s, and not the status {status} "
                                           f"with {fields} after {after} to {within} s")

    def passes(self, word, ranks=None):
        """Each rank must come to the end of a drill, whose value is how many checks it made."""
        ranks = self.but() if ranks is None else ranks
        self.returns(ranks, word, OK)
        self.checks += sum(self.event("called", rank, word)["value"] for rank in ranks)

    def nothing_was_wrong(self):
        for process in records.load([self.job.folder])[0]:
            self.violations += [f"rank {process.rank} saw {wrong}" for wrong in process.all("wrong")[:3]]
        self.violations += records.crashes([self.job.folder])

    def answered(self, ranks, word, since, **fields):
        self.returns(ranks, word, PEER_FAILED, since, within=ANSWER, **fields)
        self.slowest = max([self.slowest] + [self.event("called", rank, word)["at"] - since for rank in ranks])

    def ends(self, status, hosts=None, since=None, after=0, within=None, saying=None):
        """Each launcher must exit so, and its last line must hold the pattern `saying`."""
        for host in range(self.options.hosts) if hosts is None else hosts:
            launcher = self.job.launchers[host].process
            self.job.await_(lambda: launcher in self.job.ended, f"host {host}'s launcher to exit")
            seconds = self.job.ended[launcher] - (since or 0)
            line = ["", *self.job.launchers[host].out.splitlines()][-1]
            self.require(among(launcher.returncode, status), f"host {host} exited with {launcher.returncode}: {line}")
            if since:
                self.require(after <= seconds <= within, f"host {host} took {seconds:.2f} s, not {after} to {within}")
            if saying:
                self.require(re.search(saying, line), f"host {host} ended with {line!r}, which lacks {saying!r}")

    def ends_well(self):
        self.ends(0)
        for process in records.load([self.job.folder])[0]:
            self.require(not process.all("error"), f"rank {process.rank} had {process.all('error')}")

    def leaves_nobody(self):
        time.sleep(NEXT_CALL)
        for process in records.load([self.job.folder])[0]:
            self.require(not alive(process.pid), f"rank {process.rank} outlived its launcher")


def has_stopped(pid):
    """Whether none of its threads can run. That is also true if it has exited."""
    try:
        return all(path.read_text().rpartition(") ")[2][0] in "TZ" for path in pathlib.Path(f"/proc/{pid}/task").glob("*/stat"))
    except OSError:  # a thread has just exited
        return False


def among(found, wanted):
    return found == wanted if isinstance(wanted, int) else found in wanted


def alive(pid):
    try:
        return pathlib.Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0] != "Z"
    except OSError:
        return False
