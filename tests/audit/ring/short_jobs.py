"""A short job with one fault, at any moment from before halyard_init until after halyard_finalize."""
import contextlib
import time
from signal import SIGKILL

from harness import TimedOut, until
from ring.cluster import Shape, some_impairment

# The fault comes a little after the victim has recorded one of these.
MOMENTS = ["started", "joined", "restored", "stepped", "worked", "worked", "finalizing", "finished"]
KINDS = ["kill", "kill", "kill", "kill_launcher", "lose", "short_pause", "long_pause", "long_host_pause", "brief_cut",
         "long_cut", "notice", "notice", "drain", "drain_all"]


def shape(draws):
    hosts = draws.randint(1, 8)
    ranks = draws.randint(max(2, hosts), max(4, hosts + 2))
    restarts = draws.choice([0, 5, 5, 5])
    return Shape(hosts, ranks, draws.choice([0, 1, 1, 2]) if restarts and hosts > 1 else 0, restarts=restarts, shared=True,
                 rendezvous_hosts=draws.choice([1, 3, 3]),
                 arguments={"input": 1, "groups": draws.choice([1, 1, 1, 2]), "striped": draws.random() < 0.5, "steps": 24,
                            "interval": 8, "pace_us": 4000, "directory": draws.random() < 0.3, "start_again": 1,
                            "neighbours": draws.random() < 0.3, "late": draws.random() < 0.25},
                 settings=some_impairment(draws))


class Fault:
    def __init__(self, cluster, draws, process):
        self.cluster, self.draws, self.process = cluster, draws, process
        self.machine = cluster.shape.host_of(process.rank)
        self.ranks = [rank for rank in range(cluster.shape.ranks) if cluster.shape.host_of(rank) == self.machine]

    def _noted(self, kind, fails):
        return self.cluster.noted(kind, fails, [self.machine], ranks=self.ranks)

    def kill(self):
        self.cluster.kill_ranks({self.process.rank: self.process.pid})

    def kill_launcher(self):
        with self._noted("killed launcher", "all"):
            self.cluster.launchers[self.machine].process.send_signal(SIGKILL)

    def lose(self):
        with self._noted("lost host", "all"):
            self.cluster.power_off([self.machine], silently=True)

    def short_pause(self):
        self.cluster.pause([self.machine], self.draws.uniform(0.5, 1.5), ranks=self.ranks)

    def long_pause(self):
        self.cluster.pause([], self.draws.uniform(2.05, 4), pids=[self.process.pid], ranks=[self.process.rank])

    def long_host_pause(self):
        self.cluster.pause([self.machine], self.draws.uniform(2.05, 4), ranks=self.ranks)

    def _cut(self, kind, seconds):
        with self._noted(kind, "any"):
            self.cluster.isolate([self.machine])
            time.sleep(seconds)
            self.cluster.network.heal()

    def brief_cut(self):
        self._cut("brief cut", self.draws.uniform(0.2, 1.4))

    def long_cut(self):
        self._cut("cut", self.draws.uniform(2, 4.5))

    def notice(self):
        with self._noted("notice", "moved"):
            self.cluster.give_notice(self.machine)

    def _drain(self, machines):
        with self.cluster.noted("drain", "moved", machines) as fault:
            commands = [self.cluster.drain(machine, machine) for machine in machines]
            fault["statuses"] = [self.cluster.status_of(command, 60) for command in commands]
            for command in commands:
                command.close()

    def drain(self):
        self._drain([self.machine])

    def drain_all(self):
        self._drain(range(self.cluster.shape.hosts))


def deal(cluster, draws, kinds=None):
    kind, moment, rank = draws.choice(kinds or KINDS), draws.choice(MOMENTS), draws.randrange(cluster.shape.ranks)
    delay = draws.choice([0, 0.002, 0.01, 0.05]) * draws.random()

    def victim():
        process = cluster.tail.newest(joined=False).get(rank)
        return process and process.first(moment) and process

    cluster.start_job(cluster.machines)
    with contextlib.suppress(TimedOut):  # the judge will find that the job did not get there
        process = until(victim, moment, 20, interval=0.003)
        time.sleep(delay)
        getattr(Fault(cluster, draws, process), kind)()
    cluster.await_end()
