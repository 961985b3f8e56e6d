"""A network that misleads an estimate of its loss: it repeats, reorders and loses packets, by fits and starts.

Heartbeats always pass again within 0.6 s, and so does a new connection. So no process may be lost."""
import time

from harness.network import feed
from ring.cluster import Shape
from ring.judge import Judge

SPELLS = 8


def shape(draws):
    hosts = draws.randint(2, 5)
    return Shape(hosts, draws.randint(max(3, hosts), hosts + 2), 0, shared=True,
                 settings={"HALYARD_PATHS": draws.choice(["shm,tcp", "tcp"])},
                 arguments={"input": 1, "interval": 2, "pace_us": draws.choice([1000, 10000])})


class Weather:
    KINDS = ["gusts", "repeats", "overtaking", "lost_acknowledgements", "black_holes", "resets", "smaller_packets",
             "lost_carrier"]

    def __init__(self, cluster, draws):
        self.network, self.draws, self.machine = cluster.network, draws, cluster.network[draws.choice(cluster.machines)]

    def _feed(self, command, *lines):
        feed(command, *lines, prefix=self.machine.enter)

    def _drop(self, seconds, *matches):
        self.network.drop(*matches)
        time.sleep(seconds)
        self.network.heal()

    def gusts(self):
        for _ in range(4):
            self._drop(self.draws.uniform(0.02, 0.15), f"ether type ip numgen random mod 10 <= {self.draws.choice([2, 9])}")
            time.sleep(0.3)

    def repeats(self):
        """Each duplicate is reported as a needless retransmission would be."""
        self._feed("nft -f -", "table ip weather { chain out { type filter hook output priority 0; "
                               "ip daddr 198.18.0.0/16 numgen random mod 3 == 0 dup to ip daddr; }; }")
        self._drop(1.5, "ip protocol tcp numgen random mod 100 == 0")
        self._feed("nft -f -", "delete table ip weather")

    def overtaking(self):
        """Three packets in ten take a slow queue."""
        self._feed("tc -batch -", "qdisc add dev eth0 root handle 1: htb default 1",
                   "class add dev eth0 parent 1: classid 1:1 htb rate 1gbit quantum 1500",
                   "class add dev eth0 parent 1: classid 1:2 htb rate 2mbit burst 1600 cburst 1600 quantum 1500")
        self._feed("nft -f -", "table ip weather { chain out { type filter hook output priority 0; "
                               'numgen random mod 10 < 3 meta priority set "1:2"; }; }')
        time.sleep(1.5)
        self._feed("nft -f -", "delete table ip weather")
        self._feed("tc -batch -", "qdisc del dev eth0 root")

    def lost_acknowledgements(self):
        self._drop(1.5, f"ip saddr {self.machine.address} ip protocol tcp ip length < 70 tcp flags == ack")

    def black_holes(self):
        """Those connections never pass again."""
        for connection in self.machine.connections():
            if self.draws.random() < 0.7:
                self.network.black_hole(connection)
        self._drop(3.5)

    def resets(self):
        for _ in range(5):
            self.machine.reset_connections()
            time.sleep(self.draws.uniform(0, 0.2))

    def smaller_packets(self):
        self._feed("ip -batch -", "route add 198.18.0.0/17 dev eth0 mtu 576")
        time.sleep(1)
        self._feed("ip -batch -", "route del 198.18.0.0/17 dev eth0")

    def lost_carrier(self):
        """Sending fails meanwhile, and is not merely in vain."""
        self._feed("ip -batch -", "route add unreachable 198.18.0.0/17")
        time.sleep(self.draws.uniform(0.1, 0.5))
        self._feed("ip -batch -", "route del unreachable 198.18.0.0/17")


def deal(cluster, draws, kinds=None):
    cluster.start_job(cluster.machines)
    for kind in kinds or draws.choices(Weather.KINDS, k=SPELLS):
        if not cluster.settle():
            return
        with cluster.noted(kind, "none", []):
            getattr(Weather(cluster, draws), kind)()
    if cluster.settle():
        cluster.finish()


class WeatherJudge(Judge):
    def checks(self):
        return self.data, self.states, self.calm, self.endings, self.statuses

    def calm(self):
        self.require(not self.noted("stalled", "refused", "ended"), "No hang", "the job stopped")
        for process, error in self.each("told", "gave up"):
            spell = [fault for fault in self.faults if fault["at"] < error["at"]][-1:]
            self.require(self.noted("starved"), "No false failure", f"{process} had {error} after {spell}")
        for _, line in self.each("stepped"):
            self.measure("step", line["at"] - line["began"])
