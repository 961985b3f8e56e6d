"""The audit's job on one machine: a launcher in each namespace, and a view of what its ranks are doing."""
import pathlib
import signal
import time

import records
from harness import Job, Machine, TimedOut, send_signal, until

WAIT_SECONDS = 75  # longer than the start-up deadline, so that the library gives up first
# The queue is counted in packets, as many a switch's is, so small packets are lost too.
FULL_LINK = {"rate": "30mbit", "packets": 100, "burst": "32k", "latency": "50ms"}


class AuditJob(Job):
    """Its first two hosts both serve the rendezvous, and one more machine is kept in `spare`. It has no guests, so
    the ranks of each host are always known."""

    def __init__(self, options, restarts=10000, wrapper=(), launched=True, launcher_options=("--max-guests", 0), relays=True):
        folder = pathlib.Path(options.records)
        folder.mkdir(parents=True, exist_ok=True)
        if any(folder.iterdir()):
            raise FileExistsError(f"{folder} holds another run's records")
        *machines, self.spare = (Machine() for _ in range(options.hosts + 1))
        for machine in *machines, self.spare:
            machine.add_firewall(options.loss, loopback_too="bulk" in options.variants)
        super().__init__(options.hosts, options.hosts * options.ranks_per_host, machines, folder, options.halyard)
        self.environment["HALYARD_RELAY"] = "on" if relays else "off"
        self.options, self.restarts, self.size = options, restarts, self.ranks
        self.program = [*wrapper, options.client, folder, options.teams, options.seed, "inf", *options.variants]
        self.launcher_options = launcher_options
        self.tail = records.Tail(folder)
        self.rendezvous = ",".join(f"{machine.address}:7000" for machine in machines[:2])
        for host in range(options.hosts if launched else 0):
            self.launch(host)

    def launch(self, host):
        return super().launch(host, "run", "--restarts", self.restarts, *self.launcher_options, program=self.program)

    def ranks_on(self, *hosts):
        return [rank for rank in range(self.size) if rank // self.options.ranks_per_host in hosts]

    def hosts_of(self, team):
        return list(range(team, self.options.hosts, self.options.teams))

    def pids(self, ranks):
        newest = self.tail.newest()
        return [newest[rank].pid for rank in ranks]

    def everything_on(self, host):
        return [self.launchers[host].process.pid] + self.pids(self.ranks_on(host))

    def statuses(self):
        """By host: its launcher's exit status, or None while that runs."""
        return {host: launcher.process.poll() for host, launcher in self.launchers.items()}

    def await_(self, condition, what):
        until(condition, what, WAIT_SECONDS, interval=0.02)

    def settle(self):
        """Waits until every rank has finished a phase that it began after this call."""
        since = time.time()

        def working(process):
            return [event["event"] for event in process.events[-8:] if event["at"] > since].count("phase") >= 2

        self.await_(lambda: sum(map(working, self.tail.newest().values())) == self.size, "the ranks to work again")

    def await_end(self):
        self.await_(lambda: None not in self.statuses().values(), "the job to end")

    def finish(self):
        send_signal(self.pids(range(self.size)), signal.SIGUSR1)
        self.await_end()
        if any(self.statuses().values()):
            raise TimedOut("waited in vain for every launcher to exit with 0")
