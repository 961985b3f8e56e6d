"""The network changes bits that TCP's checksum does not catch, or somebody reads the traffic."""

import contextlib
import re
import socket
import subprocess
import time

from check_job import CheckJob, NetworkJob
from harness import Network, expect, until
from harness.network import feed
from scenarios.common import PAST_A_VERDICT, START_SECONDS, scenario
from scenarios.slow_links import finish_bulk, start_bulk

LONGEST_HEADERS = {"tcp": 32, "udp": 8}
PROOF_PACKET_BYTES = 20 + LONGEST_HEADERS["tcp"] + 16
HEAP_PATTERN = b"a pattern in the heap "  # of ping_pong.c


def _flip(protocol: str, byte: int, bit: int) -> str:
    """A rule's action on that byte of the payload, which can be up to 200. Virtual interfaces check no checksum."""
    place = f"@th,{8 * (LONGEST_HEADERS[protocol] + byte)},8"
    return f"meta l4proto {protocol} {place} set {place} ^ {1 << bit} counter"


def _damage(*rules: str) -> None:
    """Until `Network.heal`."""
    feed("nft -f -", *(f"add rule bridge faults forward {rule}" for rule in rules))


def _flips() -> int:
    rules = subprocess.check_output("nft list chain bridge faults forward".split(), text=True)
    return sum(map(int, re.findall(r"counter packets (\d+)", rules)))


def _start_pairs(setting, network: Network, environment: dict[str, str]) -> NetworkJob:
    """One rank on each host. Ranks 0 and 2 are partners, and so are 1 and 3."""
    job = NetworkJob(setting, network, 4, 4, environment)
    job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_ping_pong", 2, 0, 2, 65536])
    job.await_matches(r"started \d+", job.ranks, START_SECONDS)
    return job


def _times(job: NetworkJob, word: str, after: float = 0) -> dict[int, float]:
    return {int(rank): float(at) for rank, at in re.findall(rf"{word} (\d+) ([\d.]+)\n", job.output()) if float(at) > after}


def _expect_named(job: NetworkJob, hosts: str = "02") -> None:
    named = re.findall(r"between host (\d+) \(rank \d+\) and host (\d+) \(rank \d+\) keeps damaging", job.output())
    expect({frozenset(pair) for pair in named} == {frozenset(hosts)}, f"just hosts {' and '.join(hosts)} should be named:{job}")


def _damage_link(network: Network, what: str) -> None:
    """From host 0 to host 2 only: every `strip`, the `length` of every record, or `all` packets, and so handshakes too."""
    match = {"strip": "ip length > 1400", "length": "ip length > 130", "all": ""}[what]
    _damage(f"{network.between([network[0]], [network[2]])} {match} {_flip('tcp', 1 if what == 'length' else 12, 6)}")


@scenario()
def flipped_bits(setting, flips: int = 1000, percent: float = 4.0, encrypt: str = "on", load: str = "puts", rate: int = 200,
                 hosts: int = 3) -> dict:
    """Bits are flipped in that share of all packets, once the job runs. No byte may be wrong, and nobody may fail."""
    network = Network(hosts)
    job = CheckJob(setting, network, hosts, hosts + 1, {"rate": rate, "bytes": "256KiB", "groups": 1, "load": load},
                   {"HALYARD_ENCRYPT": encrypt}).start_all()
    # A record's length and its check; a frame's address, signal word and operand; and any others.
    places = [*range(8), 8 + 34, 8 + 41, 8 + 48, *setting.rng.sample(range(8, 72), 13), *setting.rng.sample(range(72, 200), 8)]
    chance = f"numgen random mod 1000000 < {round(percent * 10000 / len(places))}"
    _damage(*(f"{chance} {_flip(protocol, byte, setting.rng.randrange(8))}" for protocol in LONGEST_HEADERS for byte in places))
    until(lambda: _flips() >= flips or any(launcher.exited for launcher in job.launchers.values()),
          lambda: f"{flips} flips, and not {_flips()}:{job}", 60 + flips / 50, interval=0.2)
    made = _flips()
    network.heal()
    report = job.finish()
    expect(made >= flips and report["counters"]["damaged_records"] > flips / 4, f"too few of {made} flips were seen: {report}")
    expect(len(list(job.records.rglob("*.events"))) == job.ranks, f"the job was restarted:{job}")
    return {**report, "flips": made}


@scenario(relays=False)
def damaged_long_puts(setting, percent: float = 5.0, size: int = 1 << 20, rounds: int = 4) -> dict:
    """A bit is flipped in that share of the full packets, so hardly any fragment comes whole. Nobody may fail."""
    network = Network(2, whole_packets=True)
    with start_bulk(setting, network, 2, "exchange", size, rounds) as job:
        _damage(f"ip length > 1400 numgen random mod 10000 < {round(percent * 100)} {_flip('tcp', 100, 3)}")
        seconds = finish_bulk(job, 120)
        job.await_exit(30)
    expect(_flips() > 50, f"only {_flips()} bits were flipped")
    return {"seconds": round(seconds, 2), "flips": _flips()}


@scenario(relays=False)
def damaging_link(setting, what: str = "strip", encrypt: str = "on") -> dict:
    """One link damages everything of one kind. That is a cut: a relay goes round it, or else it is answered in 3 s."""
    network = Network(4)
    job = _start_pairs(setting, network, {"HALYARD_ENCRYPT": encrypt})
    time.sleep(setting.rng.uniform(0.5, 1))
    at = time.time()
    _damage_link(network, what)
    if setting.relays:
        until(lambda: len(_times(job, "going", at + PAST_A_VERDICT)) == job.ranks, lambda: f"all to go on:{job}", 20)
        expect(not _times(job, "told"), f"a rank was given up:{job}")
        _expect_named(job)
        return {"flips": _flips()}
    until(lambda: len(_times(job, "told")) == job.ranks, lambda: f"the answers:{job}", 20)
    slowest = max(_times(job, "told").values()) - at
    expect(slowest <= 3, f"the answers took {slowest:.3f} s")
    job.await_exit(30, success=False)
    _expect_named(job)
    return {"slowest_s": round(slowest, 2), "flips": _flips()}


@scenario(relays=False)
def damaged_proofs(setting) -> dict:
    """From the start, one link damages just the handshake's last message, after which the caller counts itself admitted."""
    network = Network(4)
    _damage(*(f"{network.between([network[one]], [network[other]])} ip length {PROOF_PACKET_BYTES} {_flip('tcp', 12, 6)}"
              for one, other in ((1, 3), (3, 1))))
    job = NetworkJob(setting, network, 4, 4, {"HALYARD_STARTUP_TIMEOUT": "120s"})
    at = time.time()
    job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_ping_pong", 2, 1, 3, 65536])
    if setting.relays:
        job.await_matches(r"started \d+", job.ranks, 20)
        expect(not _times(job, "told"), f"a rank was given up:{job}")
    else:
        job.await_exit(20, success=False)
    _expect_named(job, "13")
    return {"seconds": round(time.time() - at, 2), "flips": _flips()}


def _capture(port: str, wanted_bytes: int) -> bytes:
    packets = []
    with contextlib.closing(socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(3))) as tap:  # ETH_P_ALL
        tap.bind((port, 0))
        tap.settimeout(20)
        while wanted_bytes > 0:
            packets.append(tap.recv(1 << 17))
            wanted_bytes -= len(packets[-1])
    return b"".join(packets)


@scenario()
def captured_traffic(setting) -> dict:
    """What passes a host's port shows nothing of its heap, directly or through a relay. Without encryption it does."""
    network = Network(4)
    seen = {}
    for encrypt in "on", "off":  # in this order, since the kernel goes on sending for a job that has ended
        with _start_pairs(setting, network, {"HALYARD_ENCRYPT": encrypt}):
            seen[encrypt] = _capture(network[0].port, 4 << 20).count(HEAP_PATTERN)
            network.drop(network.between([network[0]], [network[2]]), network.between([network[2]], [network[0]]))
            seen[f"{encrypt}, relayed"] = _capture(network[2].port, 4 << 20).count(HEAP_PATTERN)
        network.heal()
    expect(all(bool(count) == name.startswith("off") for name, count in seen.items()), f"the pattern was seen: {seen}")
    return seen
