"""The machines of one trial, and what an operator can do to them. All that is done is noted for the judge."""
import contextlib
import dataclasses
import json
import os
import random
import re
import secrets
import shutil
import subprocess
import threading
import time
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

import records
from harness import Network, Started, TimedOut, send_signal, until

# Only the waits for what will never come are shortened.
SETTINGS = {"HALYARD_STARTUP_TIMEOUT": "16s", "HALYARD_REJOIN_TIMEOUT": "16s", "HALYARD_GRACE": "2s"}
NO_RESOURCES, MISMATCH, NO_CHECKPOINT = REFUSALS = 5, 6, 11
SETTLE_SECONDS = 45
END_SECONDS = 110  # a launcher that is cut off may take a minute beyond HALYARD_REJOIN_TIMEOUT
# Root then obeys the modes of files.
WITHOUT_OVERRIDE = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"]


@dataclasses.dataclass
class Shape:
    hosts: int
    ranks: int
    spares: int
    arguments: dict  # the client's
    restarts: int = 1000
    shared: bool = False  # whether the machines have one disk
    rendezvous_hosts: int = 3
    settings: dict = dataclasses.field(default_factory=dict)
    tasks: int = 0
    ranks_per_task: int = 0
    descriptors: int = 0  # a cap on each process's
    launcher_options: list = dataclasses.field(default_factory=list)

    @property
    def has_local_disks(self):
        """Those are the launchers' to use. The program is given only a shared directory."""
        return bool(self.arguments.get("directory")) and not self.shared

    def host_of(self, rank):
        """If the ranks do not divide evenly, the first hosts take one more each."""
        return [host for host in range(self.hosts)
                for _ in range(self.ranks // self.hosts + (host < self.ranks % self.hosts))][rank]


def some_impairment(draws):
    """Settings that make one trial in four lose, repeat and delay its frames."""
    return {"HALYARD_IMPAIR": "drop=0.005,dup=0.005,delay=1ms,jitter=4ms"} if draws.random() < 0.25 else {}


class Cluster:
    """Machines are known by their numbers. The first start as the hosts, and the rest as spares."""

    def __init__(self, network, halyard, client, folder, shape, fickle_kernel=None):
        """`client` is the words of a command, and `fickle_kernel` the path of that library."""
        self.fickle_kernel, self.clocks = fickle_kernel, random.Random(folder.name)
        self.network, self.halyard, self.client, self.folder, self.shape = network, halyard, client, folder, shape
        self.machines = list(range(shape.hosts + shape.spares))
        self.launchers = {}  # by machine
        self.sides = []  # for each cut: when it was made, and the machines on one side
        self.lasting_cuts = []  # nftables expressions, which `heal` leaves in place
        self.network_lock = threading.Lock()
        self.job, self.tail = -1, records.Tail(folder)
        folder.mkdir(parents=True)
        (folder / "shape.json").write_text(json.dumps(dataclasses.asdict(shape)))

    def disk(self, machine):
        path = self.folder / "disks" / ("shared" if self.shape.shared else str(machine))
        path.mkdir(parents=True, exist_ok=True)
        return path

    def copy_disks(self) -> None:
        """As a backup would, while the job writes."""
        for machine in self.machines * self.shape.has_local_disks:
            copy = self.folder / "copies" / str(machine)
            shutil.rmtree(copy, ignore_errors=True)
            with contextlib.suppress(shutil.Error):  # some files were superseded meanwhile
                shutil.copytree(self.disk(machine), copy)

    def put_back_disk(self, machine: int) -> None:
        shutil.rmtree(self.disk(machine))
        shutil.copytree(self.folder / "copies" / str(machine), self.disk(machine), dirs_exist_ok=True)

    def start_job(self, machines, absent=(), **arguments):
        """The first machines are the hosts, in that order. The spares start first, so that they are there in time."""
        hosts, spares = machines[:self.shape.hosts], machines[self.shape.hosts:]
        self.job += 1
        self.arguments = self.shape.arguments | arguments | ({"directory": 0} if self.shape.has_local_disks else {})
        self.usual_index = {machine: index for index, machine in enumerate(hosts)}
        self.rendezvous = hosts[:self.shape.rendezvous_hosts]
        self.port = 7000 + secrets.randbelow(20000)
        self.environment = os.environ | SETTINGS | self.shape.settings | {
            "HALYARD_SECRET": secrets.token_hex(16), "AUDIT_JOB": str(self.job)}
        self.start(hosts[0])
        time.sleep(0.03 * bool(spares))
        for machine in spares:
            self.start(machine)
        time.sleep(0.15 * bool(spares))
        for machine in hosts[1:]:
            if machine not in absent:
                self.start(machine)

    def start(self, machine, as_spare=False):
        """With its usual command, unless it is to be a spare."""
        index = None if as_spare else self.usual_index.get(machine)
        rendezvous = ",".join(f"{self.network[each].address}:{self.port}" for each in self.rendezvous)
        cap = ["prlimit", f"--nofile={self.shape.descriptors}"] * bool(self.shape.descriptors)
        # The hosts of a survey must have one working directory. Each still has its own disk.
        folder, checkpoints = (self.folder, self.disk(machine) / "checkpoints") if self.shape.tasks else (self.disk(machine), "checkpoints")
        command = [*self.network[machine].enter, *cap, *self.boot(), *WITHOUT_OVERRIDE, self.halyard, "run", "-n", self.shape.ranks,
                   *["--tasks", self.shape.tasks, "--ranks-per-task", self.shape.ranks_per_task,
                     "--event-log", self.folder / f"machine{machine}.events"] * bool(self.shape.tasks),
                   "--hosts", self.shape.hosts, *(["--spare"] if index is None else ["--host-index", index]),
                   "--rendezvous", rendezvous, "--restarts", self.shape.restarts, *self.shape.launcher_options,
                   *["--checkpoint-dir", checkpoints] * self.shape.has_local_disks, "--", *self.client, self.folder,
                   *(f"{name}={int(value)}" for name, value in self.arguments.items())]
        log = self.folder / f"machine{machine}.log"
        with open(log, "a") as file:
            print(f"--- {time.time():.3f} job {self.job}, index {index}", file=file)
        # It gets no session of its own. The kernel may share a core out by sessions, and dozens of them would starve all else.
        launcher = Started(command, self.environment | {"AUDIT_MACHINE": str(machine)}, log, cwd=folder)
        launcher.facts = {"machine": machine, "job": self.job, "spare": index is None, "at": time.time()}
        self.launchers[machine] = launcher

    def boot(self):
        """Words before a command. A fickle machine has just booted, or did so long ago, and its calendar may be wrong."""
        if not self.fickle_kernel:
            return []
        lead = self.clocks.choice([-int(time.monotonic()), self.clocks.randrange(100), self.clocks.randrange(10 ** 8)])
        lag = self.clocks.choice([0, self.clocks.randrange(100), self.clocks.randrange(10 ** 8)])
        return ["unshare", "--time", f"--monotonic={lead}", f"--boottime={lead}",
                "env", f"LD_PRELOAD={self.fickle_kernel}", f"AUDIT_LAG={lag}"]

    def running(self):
        return [machine for machine, launcher in self.launchers.copy().items() if not launcher.exited]

    def pids(self, machines):
        return Network.processes([self.network[machine] for machine in machines])

    def processes(self):
        """By rank: the latest process of this job."""
        return {rank: process for rank, process in self.tail.newest().items()
                if process.first("placed")["job"] == self.job}

    def ranks_on(self, machines):
        return sorted(rank for rank, process in self.processes().items()
                      if process.first("placed")["machine"] in machines)

    def holders(self):
        return [machine for machine in self.running() if self.ranks_on([machine])]

    def level(self) -> int:
        """How many hosts every group's latest checkpoint is said to survive."""
        return min(process.all("saved")[-1]["hosts_lost"] for process in self.processes().values())

    def note(self, kind, fails="none", **more):
        records.note_fault(self.folder, {"kind": kind, "fails": fails, "job": self.job, "machines": [], "ranks": [],
                                         "at": time.time(), "until": time.time()} | more)

    @contextlib.contextmanager
    def noted(self, kind, fails, machines, **more):
        """`fails` is as for records.note_fault, or "moved"."""
        fault = {"machines": list(machines), "ranks": self.ranks_on(machines), "launchers": self.running(),
                 "at": time.time(), **more}
        try:
            yield fault
        finally:
            self.note(kind, fails, sides=[side for side in self.sides if side[0] >= fault["at"]], **fault)

    def kill_ranks(self, pids):
        """`pids` is by rank."""
        with self.noted("kill", "all", [], ranks=sorted(pids), killed=list(pids.values())):
            send_signal(pids.values(), SIGSTOP)
            send_signal(pids.values(), SIGKILL)

    def pause(self, machines, seconds, meanwhile=lambda: None, pids=None, **more):
        pids = pids or self.pids(machines)
        with self.noted("pause", "all" if seconds > 2 else "none", machines, paused=pids, **more) as fault:
            send_signal(pids, SIGSTOP)
            time.sleep(0.02)
            fault["in_place"] = time.time()
            meanwhile()
            time.sleep(max(0, fault["at"] + seconds - time.time()))
            fault["woken"] = time.time()
            send_signal(pids, SIGCONT)

    def cut(self, these, those, only=""):
        """`only` is an nftables expression."""
        self.sides.append((time.time(), list(these)))
        sides = [[self.network[machine] for machine in side] for side in (these, those)]
        with self.network_lock:
            self.network.drop(*(f"{Network.between(*way)} {only}" for way in (sides, sides[::-1])))

    def isolate(self, machines):
        self.sides.append((time.time(), list(machines)))
        with self.network_lock:
            self.network.isolate([self.network[machine] for machine in machines])

    def heal(self) -> None:
        """It ends every other cut, so of two that overlap one ends early."""
        with self.network_lock:
            self.network.heal(*self.lasting_cuts)

    def power_off(self, machines, silently=False):
        """Nothing outlives anything else. If it is silent, the machines stay cut off until the network is healed."""
        send_signal(self.pids(machines), SIGSTOP)
        if silently:
            self.isolate(machines)
        until(lambda: send_signal(pids := self.pids(machines), SIGKILL) or not pids, "the processes to die")
        for machine in set(machines) & set(self.launchers):
            self.launchers.pop(machine).close()

    def give_notice(self, machine):
        self.launchers[machine].process.send_signal(SIGTERM)

    def drain(self, machine, index):
        """Starts the command."""
        command = [*self.network[machine].enter, self.halyard, "drain", index,
                   "--pid", self.launchers[machine].process.pid]
        return Started(command, self.environment, self.folder / "drains.log")

    @staticmethod
    def status_of(command, seconds):
        """None if it hangs."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            command.process.wait(seconds)
        return command.process.poll()

    def settle(self):
        """Waits until every rank steps and has seen two saves, and guests have had time to go home. False if not."""
        def is_working(process):
            latest = max([since] + [event["at"] for event in process.all("restored", "told")])
            if sum(save["at"] > latest for save in process.all("saved")) < 2:
                return False
            is_guest = process.all("restored")[-1]["host"] != self.shape.host_of(process.rank)
            return time.time() > latest + (6 if is_guest and self.holders() != self.running() else 0.7)

        def outcome():
            processes = self.processes().values()
            if sum(map(is_working, processes)) == self.shape.ranks:
                return "settled"
            if any(error["at"] > since and error["status"] in REFUSALS for process in self.tail.everyone()
                   for error in process.all("gave up")):
                return time.sleep(1) or "refused"  # later incarnations would be told the same until the restarts ran out
            return not self.running() and "ended"

        since = time.time()
        try:
            kind = until(outcome, "the ranks to work again", SETTLE_SECONDS, interval=0.1)
        except TimedOut:
            kind = "stalled"
        self.note(kind, went_back=self.warnings_of_going_back())
        return kind == "settled"

    def warnings_of_going_back(self) -> list[tuple[int, int]]:
        """The step that could not be had, and the one that was taken, as the latest launchers have said."""
        said = "".join(path.read_text(errors="replace").rpartition("--- ")[2] for path in self.folder.glob("machine*.log"))
        return sorted({(int(lost), int(taken)) for lost, taken in re.findall(r"step (\d+) .*goes back to step (\d+)", said)})

    def await_end(self):
        """Notes how each launcher ends, and what it leaves behind."""
        deadline = time.time() + END_SECONDS
        for launcher in self.launchers.values():
            launcher.facts["status"] = self.status_of(launcher, max(0, deadline - time.time()))
        with contextlib.suppress(TimedOut):
            until(lambda: not self.pids(self.machines), "the last processes to go", 5)
        self.note("end", launchers=[launcher.facts for launcher in self.launchers.values()],
                  left=self.pids(self.machines))

    def finish(self):
        (self.folder / "stop").touch()
        self.await_end()

    def close(self):
        self.power_off(self.machines)
        self.network.heal()
