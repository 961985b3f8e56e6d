"""A link is far too slow for what the ranks give it."""

import asyncio
import re
import socket
import time

from check_job import NetworkJob
from harness import Network, expect, until
from harness.network import Machine, feed
from scenarios.common import START_SECONDS, scenario
from scenarios.new_partners import both_ways

PACKET_BYTES, PAYLOAD_BYTES = 1514, 1448  # of a full packet, as the queue counts it and as TCP does


def _pairs(pattern: str, ranks: int, hosts: int) -> list[tuple[int, int]]:
    """The hosts of the sender and the target of each put that crosses the network. See bulk.c."""
    first, second = range(ranks // 2), range(ranks // 2, ranks)
    across = [(one, other) for one in first for other in second]
    pairs = {"puts": across, "exchange": across + [pair[::-1] for pair in across],
             "gather": [(one, 0) for one in range(ranks)], "scatter": [(0, other) for other in range(ranks)]}[pattern]
    return [(one * hosts // ranks, other * hosts // ranks) for one, other in pairs if one * hosts // ranks != other * hosts // ranks]


def _count(machine: Machine, name: str) -> int:
    names, values = (line.split() for line in re.findall(r"Tcp: .*", machine.output("cat", "/proc/net/snmp")))
    return int(values[names.index(name)])


def _carried(machine: Machine) -> int:
    """The bytes that have passed its link, whichever way had more."""
    sent = machine.output("tc", "-s", "qdisc", "show", "dev", "eth0")
    return max(machine.queue_statistics()["bytes"], int(re.search(r"Sent (\d+)", sent)[1]))


def _time_plain_tcp(network: Network, pairs: list[tuple[int, int]], size: int) -> float:
    """With a connection for each put."""
    async def move(giver: socket.socket, taker: socket.socket) -> None:
        loop, left = asyncio.get_running_loop(), size
        giving = loop.create_task(loop.sock_sendall(giver, bytes(size)))
        while left:
            left -= len(await loop.sock_recv(taker, 1 << 16))
        await giving

    async def move_all() -> None:
        await asyncio.gather(*(move(*pair) for pair in ends))

    ends = []
    for one, other in pairs:
        with network[other].inside():
            server = socket.create_server(("", 0))
        with network[one].inside(), server:
            ends.append((socket.create_connection((network[other].address, server.getsockname()[1])), server.accept()[0]))
        for end in ends[-1]:
            end.setblocking(False)
    began = time.monotonic()
    asyncio.run(move_all())
    return time.monotonic() - began


def start_bulk(setting, network: Network, ranks: int, *words: object) -> NetworkJob:
    job = NetworkJob(setting, network, len(network), ranks)
    job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_bulk", *words, job.folder / "go"])
    job.await_matches("ready", ranks, START_SECONDS)
    return job


def finish_bulk(job: NetworkJob, patience: float) -> float:
    """Returns how long the puts took."""
    began = time.monotonic()
    (job.folder / "go").touch()
    until(lambda: job.output().count("done") == job.ranks or "told " in job.output(),
          lambda: f"the puts, of which {job.output().count('done')} ranks' have landed", patience, interval=0.02)
    expect("told " not in job.output(), f"a rank failed:{job}")
    return time.monotonic() - began


@scenario()
def slow_link(setting, pattern: str = "puts", hosts: int = 2, ranks: int = 8, size: int = 250_000, rounds: int = 1, mbit: int = 10,
              queue_ms: int = 20, packets: int = 0, own_queue: int = 0, most_bytes: float = 1.3, patience: float = 120, plain: int = 0) -> dict:
    """Host 0's link is slow. The puts must land, and the link must carry little else. With `plain`, plain TCP is timed too.

    The queues hold `queue_ms` of traffic, or so many `packets`. They are in the switch, unless host 0 has its `own_queue`.
    """
    network = Network(hosts)
    pairs = _pairs(pattern, ranks, hosts)
    with start_bulk(setting, network, ranks, pattern, size, rounds) as job:
        shape = {"rate": f"{mbit}mbit", "packets": packets, "burst": str(max(16000, 500 * mbit)), "latency": f"{queue_ms}ms"}
        slowed = network[:1] if own_queue or hosts > 2 else network
        for machine in slowed:
            machine.throttle(**shape)
            if not own_queue:
                feed("tc -batch -", "qdisc replace dev eth0 root handle 2: pfifo limit 100000", prefix=machine.enter)
        seconds = finish_bulk(job, patience)
        carried = _carried(network[0]) if len(slowed) == 1 else max(each.queue_statistics()["bytes"] for each in slowed)
        needed = max(sum(pair[end] == 0 for pair in pairs) for end in (0, 1)) * size * rounds
        report = {"seconds": round(seconds, 2), "least_seconds": round(needed * PACKET_BYTES / PAYLOAD_BYTES * 8e-6 / mbit, 2),
                  "bytes_carried": round(carried / needed, 2), "calls": sum(_count(each, "ActiveOpens") for each in network)}
        job.await_exit(patience)
        expect("directly" not in job.output() and "MTU" not in job.output(), f"the network was blamed:{job}")
    if plain:
        report["plain_seconds"] = round(_time_plain_tcp(network, pairs, size * rounds), 2)
    expect(report["bytes_carried"] <= most_bytes, f"the link carried too much: {report}")
    return report


@scenario(relays=False)
def cut_of_a_slow_link(setting, cut: str = "all", mbit: int = 10, queue_ms: int = 20) -> dict:
    """While a gather fills host 0's link, host 1 loses `all` packets to and from it, its `data`, or the `large` ones.

    A relay must go round that. With none, the answer is due in 3 s.
    """
    network = Network(4)
    with start_bulk(setting, network, 8, "gather", 100_000 * mbit, 1) as job:
        network[0].throttle(f"{mbit}mbit", burst="16000", latency=f"{queue_ms}ms")
        (job.folder / "go").touch()
        until(lambda: network[0].queue_statistics()["bytes"] > 150_000 * mbit, "the link to be full for a second")
        network.drop(*both_ways(network, {"all": "", "data": " ip protocol tcp", "large": " ip length > 1000"}[cut], (0, 1)))
        began = time.monotonic()
        if setting.relays:
            return {"seconds": round(finish_bulk(job, 120), 2)}
        until(lambda: "told " in job.output(), lambda: f"an answer:{job}", 20, interval=0.01)
        seconds = time.monotonic() - began
    expect(seconds <= 3, f"the answer took {seconds:.2f} s")
    return {"seconds": round(seconds, 2)}


@scenario()
def one_way_cut_of_a_slow_link(setting, ranks: int = 3, size: int = 600_000, rounds: int = 4, queue_ms: int = 100, after: int = 1_500_000) -> dict:
    """Gathers fill host 0's link. Once it has carried `after` bytes, host 1's packets to host 0 are dropped, though not those back.

    Host 2 must relay, and nobody fail.
    """
    network = Network(3)
    with start_bulk(setting, network, ranks, "gather", size, rounds) as job:
        network[0].throttle("10mbit", burst="16000", latency=f"{queue_ms}ms")
        (job.folder / "go").touch()
        until(lambda: network[0].queue_statistics()["bytes"] > after, "the link to have been full")
        network.drop(network.between([network[1]], [network[0]]))
        seconds = finish_bulk(job, 120)
        job.await_exit(120)
    return {"seconds": round(seconds, 2)}
