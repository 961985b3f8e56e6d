"""The audit's job on one machine: a launcher in each namespace, and a view of what its ranks are doing."""
import contextlib
import os
import pathlib
import secrets
import signal
import subprocess
import time

import network
import records

PATIENCE = 75  # longer than the start-up deadline, so that the library gives up first


class Stalled(Exception):
    pass


def send(number, pids):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


class Job:
    def __init__(self, options, restarts=10000, wrapper=(), launched=True):
        self.options, self.restarts, self.folder = options, restarts, pathlib.Path(options.records)
        self.program = [*wrapper, options.client, self.folder, options.teams, options.seed, "inf", *options.habits]
        self.folder.mkdir(parents=True, exist_ok=True)
        if any(self.folder.iterdir()):
            raise FileExistsError(f"{self.folder} holds another run's records")
        self.tail = records.Tail(self.folder)
        *self.machines, self.spare = (network.Machine(options.loss, within="bulk" in options.habits)
                                      for _ in range(options.hosts + 1))
        self.rendezvous = ",".join(f"{machine.address}:7000" for machine in self.machines[:2])
        self.environment = os.environ | {"HALYARD_SECRET": secrets.token_hex(16)}
        self.size = options.hosts * options.ranks_per_host
        self.launchers = {}
        for host in range(options.hosts if launched else 0):
            self.launch(host)

    def place(self, host):
        return ["--hosts", self.options.hosts, "--host-index", host, "--rendezvous", self.rendezvous]

    def launch(self, host):
        command = [self.options.halyard, "run", "-n", self.size, *self.place(host), "--restarts", self.restarts, "--",
                   *self.program]
        with open(self.folder / f"host{host}.log", "a") as log:
            self.launchers[host] = subprocess.Popen(self.machines[host].enter + list(map(str, command)), stdout=log,
                                                    stderr=log, stdin=subprocess.DEVNULL, env=self.environment)

    def ranks_on(self, *hosts):
        return [rank for rank in range(self.size) if rank // self.options.ranks_per_host in hosts]

    def hosts_of(self, team):
        return list(range(team, self.options.hosts, self.options.teams))

    def pids(self, ranks):
        newest = self.tail.newest()
        return [newest[rank].pid for rank in ranks]

    def everything_on(self, host):
        return [self.launchers[host].pid] + self.pids(self.ranks_on(host))

    def await_(self, condition, what):
        deadline = time.time() + PATIENCE
        while not condition():
            if time.time() > deadline:
                raise Stalled(what)
            time.sleep(0.02)

    def settle(self):
        """Waits until every rank has finished a chapter that it began after this call."""
        since = time.time()

        def working(process):
            return [event["event"] for event in process.events[-8:] if event["at"] > since].count("chapter") >= 2

        self.await_(lambda: sum(map(working, self.tail.newest().values())) == self.size, "the ranks to work again")

    def await_end(self):
        self.await_(lambda: all(launcher.poll() is not None for launcher in self.launchers.values()), "the job to end")

    def finish(self):
        send(signal.SIGUSR1, self.pids(range(self.size)))
        self.await_end()
        if any(launcher.returncode != 0 for launcher in self.launchers.values()):
            raise Stalled("every launcher to exit with 0")
