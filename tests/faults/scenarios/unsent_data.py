"""Data is held up with nothing in flight, or more of it needs a relay than one used to take."""

import signal
import time

from check_job import NetworkJob
from harness import Network, expect, send_signal, until
from scenarios.common import PAST_A_VERDICT, START_SECONDS, scenario
from scenarios.new_partners import both_ways


def _start_stream(setting, network: Network, ranks: int, size: int, pause: float, *words: str, **environment: str) -> NetworkJob:
    job = NetworkJob(setting, network, 3, ranks, environment)
    job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_stream", *words, size, round(pause * 1e6)])
    job.await_matches("going", 3, START_SECONDS)
    return job


def _await_rounds(job: NetworkJob, more: int) -> None:
    rounds = job.output().count("going") + more
    until(lambda: job.output().count("going") >= rounds or "told " in job.output(), lambda: f"the job to go on:{job}", 20, interval=0.01)
    expect("told " not in job.output(), f"the fault cost a rank:{job}")


@scenario()
def cut_at_the_sender(setting) -> dict:
    """Between two rounds, two hosts begin to drop their own packets for each other. Nobody may fail."""
    network = Network(3)
    for machine in network:
        machine.add_firewall()
    with _start_stream(setting, network, 3, 65536, 0.5) as job:
        _await_rounds(job, 1)
        time.sleep(0.1)  # for the last acknowledgements
        for host in 0, 1:
            network[host].filter(outgoing=f"ip daddr {network[1 - host].address} drop")
        time.sleep(PAST_A_VERDICT)
        _await_rounds(job, 2)
    return {}


@scenario()
def flows_lost_at_a_closed_window(setting, times: int = 3) -> dict:
    """A receiver pauses until its sockets are full, and its open connections are lost meanwhile. Nobody may fail, or hang."""
    network = Network(3)
    with _start_stream(setting, network, 3, 64 << 20, 0) as job:
        receiver = job.pid_of(1)
        for _ in range(times):
            ends = [line.split()[3:5] for line in network[1].output("ss", "-tnpH", "dst", network[0].address).splitlines()
                    if f"pid={receiver}," in line]
            ports = [[end.split(":")[1] for end in pair] for pair in ends]
            send_signal([receiver], signal.SIGSTOP)
            time.sleep(0.5)
            network.drop(*(f"tcp sport {one} tcp dport {other}" for pair in ports for one, other in (pair, pair[::-1])))
            send_signal([receiver], signal.SIGCONT)
            _await_rounds(job, 3)
    return {}


@scenario()
def many_pairs_through_a_relay(setting, each: int = 24) -> dict:
    """All the ranks of one host put to all those of another, and the two are cut. Nobody may fail."""
    network = Network(3)
    with _start_stream(setting, network, 3 * each, 8, 0.2) as job:
        network.drop(*both_ways(network, pair=(0, 1)))
        time.sleep(PAST_A_VERDICT)
        _await_rounds(job, 2)
    return {}


@scenario()
def busy_relay(setting) -> dict:
    """Two hosts that fill each other's links are cut, and the relay's link is slow. Nobody may fail."""
    network = Network(3)
    for machine in network:
        machine.throttle("100mbit" if machine is not network[2] else "40mbit", latency="50ms")
    with _start_stream(setting, network, 6, 4 << 20, 0, "back") as job:
        network.drop(*both_ways(network, pair=(0, 1)))
        time.sleep(2 * PAST_A_VERDICT)
        _await_rounds(job, 0)
        job.await_matches("going", job.output().count("going") + 1, 100)
    return {}


@scenario(relays=False)
def own_firewall_rejects(setting) -> dict:
    """The sender's own firewall begins to reject its TCP to the receiver. The answer is due in 3 s."""
    network = Network(3)
    with _start_stream(setting, network, 3, 65536, 0.001) as job:
        rule = f"ip daddr {network[1].address} ip protocol tcp reject"
        network[0].output("nft", f"table ip own {{ chain out {{ type filter hook output priority 0; {rule}; }}; }}")
        if setting.relays:
            time.sleep(PAST_A_VERDICT)
            _await_rounds(job, 2)
            return {}
        began = time.monotonic()
        until(lambda: "told " in job.launchers[0].out, lambda: f"an answer:{job}", 20, interval=0.01)
        seconds = time.monotonic() - began
        expect(seconds <= 3, f"the answer took {seconds:.2f} s:{job}")
    return {"seconds": seconds}


@scenario()
def relay_on_a_second_network(setting) -> dict:
    """The first of two networks dies, and two hosts are then cut from each other on the second. Nobody may fail."""
    network = Network(3)
    for machine in network:
        machine.add_second_interface()
    with _start_stream(setting, network, 3, 65536, 0.01, HALYARD_INTERFACES="eth0,198.19.0.0/16") as job:
        network.drop("ip daddr 198.18.0.0/16")
        _await_rounds(job, 10)
        pair = [machine.address.replace("198.18.", "198.19.") for machine in network[:2]]
        network.drop(*(f"ip saddr {one} ip daddr {other}" for one, other in (pair, pair[::-1])))
        time.sleep(PAST_A_VERDICT)
        _await_rounds(job, 2)
    return {}


@scenario()
def long_packets_are_cut(setting, longest: int = 1400, sender: int = 0) -> dict:
    """One of two hosts can send the other only short TCP packets, which cuts host 0's puts, or host 1's acknowledgements. Nobody may fail."""
    network = Network(3)
    with _start_stream(setting, network, 3, 4096, 0.01, "alone") as job:
        network.drop(f"{network.between([network[sender]], [network[1 - sender]])} ip protocol tcp ip length > {longest}")
        time.sleep(PAST_A_VERDICT)
        _await_rounds(job, 2)
    return {}


@scenario()
def relay_with_a_slow_timer(setting) -> dict:
    """Two hosts lose all TCP but SYNs, and their kernels are slow to retransmit, as after an earlier cut. Nobody may fail."""
    network = Network(3)
    for one in 0, 1:
        network[one].output(*f"ip route add {network[1 - one].address} dev eth0 rto_min 5s".split())
    with _start_stream(setting, network, 3, 4096, 0.01, "alone") as job:
        network.drop(*both_ways(network, " tcp flags & syn == 0", (0, 1)))
        time.sleep(PAST_A_VERDICT)
        _await_rounds(job, 2)
    return {}
