"""Two hosts cannot reach each other, and a third host's launcher carries their traffic."""

import signal
import time

import host_faults
from check_job import CheckJob, NetworkJob
from harness import Network, expect, send_signal, until
from harness.network import feed
from scenarios.common import PACED, PAST_A_VERDICT, START_SECONDS, repeat, scenario
from scenarios.new_partners import both_ways


def _relayed_bytes(job: NetworkJob) -> dict[int, int]:
    """By host: what its relay has sent to the callers that it still has."""
    relays = job.relays()
    return {host: sum(sent for ends, sent in job.machines[host].connections().items() if ends[:2] in relays)
            for host in range(job.hosts)}


def _await_relaying(job: NetworkJob) -> int:
    """Returns the busiest relay."""
    before = _relayed_bytes(job)
    gains = {}

    def has_carried() -> bool:
        for host, sent in _relayed_bytes(job).items():
            before[host] = min(before[host], sent)  # a connection may have closed
            gains[host] = sent - before[host]
        return max(gains.values()) > 50_000
    until(has_carried, lambda: f"a relay to carry data:{job}", 20, interval=0.1)
    return max(gains, key=gains.get)


def _finish_unharmed(job: CheckJob) -> dict:
    report = job.finish()
    expect(len(list(job.records.rglob("*.events"))) == job.ranks, f"the job was restarted:{job}")
    return report


def _start_ping_pong(setting, network: Network, distance: int, host: int, other: int) -> NetworkJob:
    job = NetworkJob(setting, network, len(network), len(network))
    job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_ping_pong", distance, host, other, 4096])
    job.await_matches(r"started \d+", job.ranks, START_SECONDS)
    return job


@scenario()
def round_cuts(setting, kinds: str = "all,one-way,tcp", hosts: int = 4, ranks: int = 8) -> dict:
    """Neighbours are cut from each other for long, in each way in turn. Nobody may fail, and the relay is left afterwards."""
    network = Network(hosts)
    job = CheckJob(setting, network, hosts, ranks, {**PACED, "groups": 1}).start_all()
    for kind in kinds.split(","):
        host = setting.rng.randrange(hosts)
        matches = both_ways(network, " meta l4proto tcp" * (kind == "tcp"), (host, host ^ 1))
        network.drop(*matches[:1 if kind == "one-way" else 2])
        time.sleep(PAST_A_VERDICT)
        _await_relaying(job)
        network.heal()
        until(lambda: not any(_relayed_bytes(job).values()), "the ranks to leave the relay", 30, interval=0.1)
    return _finish_unharmed(job)


@scenario()
def relays_in_trouble(setting, hosts: int = 4, ranks: int = 8) -> dict:
    """During a cut the relays' connections are reset, then one's host pauses, and then one is lost for good. Nobody may fail."""
    network = Network(hosts)
    job = CheckJob(setting, network, hosts, ranks, {**PACED, "groups": 1}).start_all()
    network.drop(*both_ways(network, pair=(0, 1)))
    repeat(2, 0.3, lambda: network[_await_relaying(job)].reset_connections())
    host_faults.pause_hosts(job, "host-pause-1.5s", [_await_relaying(job)], 1.5)
    time.sleep(1)
    lost = network[_await_relaying(job)].address
    network.drop(*(match for match in job.to_relays() if f"{lost} " in match))
    time.sleep(PAST_A_VERDICT)
    network.heal()  # what was sent to it now comes, long after its copies
    time.sleep(1)
    return _finish_unharmed(job)


@scenario()
def relays_cut_too(setting, hops: str = "first,second") -> dict:
    """A cut is gone round, until the `first` hop of all that is relayed is cut, or the `second` of its data. The 3 s count from then."""
    network = Network(4)
    slowest = {}
    for hop in hops.split(","):
        job = _start_ping_pong(setting, network, 2, 0, 2)
        network.drop(*both_ways(network, pair=(0, 2)))
        _await_relaying(job)
        expect("told " not in job.output(), f"the cut alone cost a rank:{job}")
        listeners = [line.split()[3].split(":") for host in (0, 2) for line in network[host].output("ss", "-tlnpH").splitlines()
                     if f"pid={job.pid_of(host)}," in line]
        matches = job.to_relays() if hop == "first" else [
            f"ip {side}addr {address} tcp {side}port {port}" for address, port in listeners for side in "sd"]
        at = time.time()
        network.drop(*matches)
        slowest[hop] = max(map(float, job.await_matches(r"told \d+ ([\d.]+)", job.ranks, 20))) - at
        expect(slowest[hop] <= 3, f"the answers took {slowest} s")
        network.heal()
        job.await_exit(30, success=False)
    return {"slowest_s": slowest}


@scenario()
def relays_kept_warm(setting, hosts: int = 16) -> dict:
    """The network stops opening new routes, and then every pair of partners is cut. Nobody may fail."""
    network = Network(hosts)
    feed("nft -f -", "add set bridge faults used { type ipv4_addr . ipv4_addr; flags dynamic; }",
         "add rule bridge faults forward ip protocol udp add @used { ip saddr . ip daddr }")
    job = _start_ping_pong(setting, network, hosts // 2, -1, -1)
    time.sleep(4.5)  # the routes are first used after 3 s
    cuts = [match for host in range(hosts // 2) for match in both_ways(network, pair=(host, host + hosts // 2))]
    network.heal("ip saddr . ip daddr != @used", *cuts)
    time.sleep(PAST_A_VERDICT)
    expect("told " not in job.output(), f"the cuts cost a rank:{job}")
    said = len(job.await_matches(r"going \d+", 0))
    job.await_matches(r"going \d+", said + job.ranks, 5)
    send_signal(network.processes(network), signal.SIGKILL)
    return {}


@scenario()
def vanishing_flows(setting, seconds: int = 10, hosts: int = 8, ranks: int = 16) -> dict:
    """A quarter of all flows, by a hash of addresses and ports, are lost, as when one of four routes fails. Nobody may fail."""
    network = Network(hosts)
    job = CheckJob(setting, network, hosts, ranks, {**PACED, "rate": 10, "groups": 1}).start_all()
    network.drop(f"jhash ip saddr . ip daddr . th sport . th dport mod 4 seed {setting.rng.getrandbits(31)} == 0")
    time.sleep(seconds)
    network.heal()
    time.sleep(1)
    return _finish_unharmed(job)
