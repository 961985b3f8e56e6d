"""A machine without the secret calls every port of the job's launchers, whose memory and descriptors are capped.

It sends noise, plays back what it has overheard, holds thousands of silent calls, and poses as a spare. None of that
may be answered, cost a process or take much memory, and a host that is lost meanwhile must be replaced.

With the kind every_port it also floods the relays' datagram ports and the metrics, and on each host the port for PMIx."""
import contextlib
import pathlib
import random
import re
import resource
import socket

from ring.cluster import Cluster, Shape
from ring.judge import Judge
from scripted.security import CHALLENGE, connect_from, hear_out
from scripted.tap import Tap, listeners

MIB = 1 << 20
MEMORY_CAP, DESCRIPTOR_CAP, MOST_GROWTH = 256 * MIB, 1024, 16 * MIB
SILENT_CALLS = 1500  # to each port of one launcher
METRICS_PORT, DATAGRAMS = 6000, 20000
Address = tuple[str, int]


def shape(draws: random.Random) -> Shape:
    hosts = draws.randint(3, 5)
    return Shape(hosts, hosts + 1, 1, descriptors=DESCRIPTOR_CAP,
                 arguments={"input": 1, "directory": draws.random() < 0.5, "interval": 8, "pace_us": 25000})


def peak_memory(pid: int) -> int:
    return 1024 * int(re.findall(r"VmHWM:\s+(\d+)", pathlib.Path(f"/proc/{pid}/status").read_text())[0])


class Stranger:
    def __init__(self, cluster: Cluster, draws: random.Random) -> None:
        self.cluster, self.draws, self.number = cluster, draws, len(cluster.machines)
        self.machine = cluster.network[self.number]

    def doors(self, machine: int) -> list[Address]:
        there, pid = self.cluster.network[machine], self.cluster.launchers[machine].process.pid
        return [(there.address, each.address[1]) for each in listeners(there)
                if each.kind == "tcp" and each.pid == pid and each.address[0] != "127.0.0.1" and each.address[1] != METRICS_PORT]

    def call(self, kind: str, calls: list[tuple[Address, bytes]]) -> None:
        answers = []
        for address, data in calls:
            caller = connect_from(self.machine, address)
            with contextlib.suppress(OSError):
                caller.sendall(data)
                caller.shutdown(socket.SHUT_WR)
            answers.append([address, *hear_out(caller)[:2]])
        self.cluster.note(kind, answers=answers)

    def make_noise(self, doors: list[Address]) -> None:
        noises = [self.draws.randbytes(self.draws.randrange(1, 1 << bits)) for bits in (3, 6, 7, 8, 12, 17)]
        self.call("noise", [(door, data) for door in doors for data in (*noises, bytes(MIB), b"\xff" * 32 * MIB)])

    def play_back(self, overheard: list[tuple[Address, bytes]]) -> None:
        """Whole, with a bit changed, and with noise after a true beginning."""
        calls = list(overheard)
        for address, data in overheard:
            at = self.draws.randrange(min(len(data), 128))
            calls += [(address, data[:at] + bytes([data[at] ^ 1 << self.draws.randrange(8)]) + data[at + 1:]),
                      (address, data[:at] + self.draws.randbytes(1 << 17))]
        self.call("playback", calls)

    def pose_as_spare(self) -> None:
        cluster, right = self.cluster, self.cluster.environment
        cluster.environment = right | {"HALYARD_SECRET": right["HALYARD_SECRET"][::-1], "HALYARD_STARTUP_TIMEOUT": "2s"}
        cluster.start(self.number, as_spare=True)
        cluster.environment = right
        with contextlib.closing(cluster.launchers.pop(self.number)) as impostor:
            cluster.note("false spare", machine=self.number, status=cluster.status_of(impostor, 20),
                         files=sum(path.stat().st_size > 0 for path in cluster.disk(self.number).rglob("*") if path.is_file()))

    def hold_calls(self, held: contextlib.ExitStack, machine: int, overheard: list[tuple[Address, bytes]]) -> None:
        """One in four says how a true call to that port began."""
        for door in self.doors(machine):
            beginning = dict(overheard).get(door, b"\0")
            for count in range(SILENT_CALLS):
                with contextlib.suppress(ConnectionError):
                    caller = held.enter_context(connect_from(self.machine, door))
                    caller.send(beginning[:self.draws.randrange(96)] * (count % 4 == 0))
            self.cluster.note("flood of silent calls")

    def flood_other_ports(self, held: contextlib.ExitStack, machine: int) -> None:
        there, pid = self.cluster.network[machine], self.cluster.launchers[machine].process.pid
        ports = [each for each in listeners(there) if each.pid == pid]
        local = [(there, each.address) for each in ports if each.kind == "tcp" and each.address[0] == "127.0.0.1"]
        for door in *local, (self.machine, (there.address, METRICS_PORT)):
            for count in range(SILENT_CALLS):
                with contextlib.suppress(ConnectionError):
                    held.enter_context(connect_from(*door)).send(self.draws.randbytes(self.draws.randrange(5000) * (count % 2)))
        with self.machine.inside():
            sender = held.enter_context(socket.socket(type=socket.SOCK_DGRAM))
        for port in (datagram_ports := [each.address[1] for each in ports if each.kind == "udp"]) * DATAGRAMS:
            sender.sendto(self.draws.randbytes(self.draws.randrange(1 << self.draws.randrange(3, 14))), (there.address, port))
        self.cluster.note("flood of other ports", found=[len(local), len(datagram_ports)])
        sender.settimeout(0.5)
        with contextlib.suppress(socket.timeout):
            self.cluster.note("answer to a datagram", bytes=len(sender.recv(1 << 16)))


def deal(cluster: Cluster, draws: random.Random, kinds: list[str] | None = None) -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, resource.getrlimit(resource.RLIMIT_NOFILE)[1:] * 2)
    stranger, (target, lost) = Stranger(cluster, draws), draws.sample(range(cluster.shape.hosts), 2)
    if every_port := "every_port" in (kinds or []):
        cluster.shape.launcher_options = ["--metrics", f"0.0.0.0:{METRICS_PORT}"]
    tap = Tap(cluster.network[target])
    with tap.socket:
        cluster.start_job(cluster.machines)
        if not cluster.settle():
            return
        doors = [door for machine in cluster.machines for door in stranger.doors(machine)]
        overheard = [(address, data) for address, data in tap.calls() if address in doors]
    before = {each.process.pid: peak_memory(each.process.pid) for each in cluster.launchers.values()}
    for pid in before:
        resource.prlimit(pid, resource.RLIMIT_DATA, (MEMORY_CAP, MEMORY_CAP))
    stranger.make_noise(doors)
    stranger.play_back(overheard)
    stranger.pose_as_spare()
    with contextlib.ExitStack() as held:
        for machine in target, cluster.machines[-1]:
            stranger.hold_calls(held, machine, overheard)
        if every_port:
            stranger.flood_other_ports(held, target)
        cluster.note("siege", growth=max(peak_memory(pid) - peak for pid, peak in before.items()))
        with cluster.noted("lost host", "all", [lost]):
            cluster.power_off([lost])
        if cluster.settle():
            cluster.finish()


class StrangersJudge(Judge):
    def checks(self) -> tuple:
        return *super().checks(), self.strangers

    def strangers(self) -> None:
        for note in self.noted("noise", "playback"):
            self.seen["calls by a stranger"] += len(note["answers"])
            self.require(note["answers"], "The audit", f"it had no {note['kind']} to send")
            for address, hung_up, heard in note["answers"]:
                self.require(hung_up and heard <= 4 * CHALLENGE, "Strangers",
                             f"{address} answered {note['kind']} with {heard} bytes; hung up: {hung_up}")
        for note in self.noted("flood of other ports"):
            self.require(all(note["found"]), "The audit", f"it missed a port: {note}")
        self.require(not self.noted("answer to a datagram"), "Strangers", "a datagram was answered")
        for note in self.noted("false spare"):
            ran = any(process.machine == note["machine"] for process in self.processes)
            self.require(note["status"] and not note["files"] and not ran, "Strangers", f"a false spare was let in: {note}")
        for note in self.noted("siege"):
            self.require(note["growth"] <= MOST_GROWTH, "Strangers", f"a launcher grew by {note['growth']} bytes")
            early = [str(each) for each in self.members if each.joined["incarnation"] > 0 and each.started < note["at"]]
            self.require(not early or self.noted("starved"), "Strangers", f"they cost a restart: {early}")
