"""The network is cut, wholly or in part. Every rank that is affected must have its answer in time."""

import contextlib
import re
import signal
import subprocess
import sys
import time

import host_faults
from check_job import CheckJob, NetworkJob
from harness import Network, expect, send_signal, until
from harness.network import feed
from scenarios.common import FULL_QUEUE, PACED, PAST_A_VERDICT, START_SECONDS, saturated, scenario


@scenario()
def even_split(setting, rounds=1, hosts=8, ranks=16):
    """Neither half has a majority, so every rank must be told, and every host must end with an error."""
    network = Network(hosts)
    answers = []
    for _ in range(rounds):
        job = CheckJob(setting, network, hosts, ranks, {**PACED, "groups": 1, "restarts": 0}).start_all()
        time.sleep(setting.rng.uniform(0.3, 0.8))
        host_faults.even_split(job, setting.rng)
        report = job.finish(success=False)
        expect(report["answers"][0]["answered"] == ranks, f"not every rank was told: {report['answers']}")
        answers.append(report)
    return {"puts": sum(report["puts"] for report in answers), "answers": [report["answers"][0] for report in answers]}


def _start_ping_pong(setting, network, host, other, strip_bytes=65536):
    """Starts ping_pong.c with four ranks on each host, and returns a reader of the times at which they said a word."""
    job = NetworkJob(setting, network, len(network), 4 * len(network))
    for each in range(job.hosts):
        job.launch(each, "run", program=[setting.halyard.parents[1] / "tests/bin/faults_ping_pong", 8, host, other, strip_bytes])
    return job, lambda word: list(map(float, job.await_matches(rf"{word} \d+ ([\d.]+)", job.ranks, START_SECONDS)))


def _ranks_that_said(job: NetworkJob, word: str, after: float = 0) -> dict[int, float]:
    return {int(rank): float(at) for rank, at in re.findall(rf"{word} (\d+) ([\d.]+)\n", job.output()) if float(at) > after}


def _await_answers(setting, job: NetworkJob, ends: tuple[int, int], at: float, seconds: float = START_SECONDS) -> list[float]:
    """Returns how long after the cut each rank was told. With relays, a rank at its ends may instead go on getting strips."""
    cut = {rank for rank in range(job.ranks) if rank // 4 in ends}

    def are_all_there() -> bool:
        told = _ranks_that_said(job, "told").keys()
        relayed = cut & _ranks_that_said(job, "going", at + PAST_A_VERDICT).keys() if setting.relays else set()
        return len(told | relayed) == job.ranks if told else relayed == cut
    until(are_all_there, "them: the answers are late", seconds)
    return [told - at for told in _ranks_that_said(job, "told").values()]


@scenario(relays=False)
def cut_pair(setting, cut="all", full=1, rounds=1, must_go_round=0):
    """One of 8 hosts, whose link is full, is cut from one other: for `all` packets, for `data`, or for `large` ones.

    Unless a relay goes round the cut, every rank is answered in 3 s.
    """
    match = {"all": "", "data": "ip protocol tcp", "large": "ip length > 1400"}[cut]
    network = Network(8)
    host = setting.rng.randrange(len(network))
    other = host ^ 2  # the streams that fill the link run to host ^ 1
    answers = []
    with saturated(network, host, **FULL_QUEUE) if full else contextlib.nullcontext():
        for _ in range(rounds):
            job, await_all = _start_ping_pong(setting, network, host, other)
            await_all("started")
            time.sleep(setting.rng.uniform(2, 3))
            at = time.time()
            network.drop(*(f"{network.between([network[one]], [network[two]])} {match}" for one, two in ((host, other), (other, host))))
            delays = _await_answers(setting, job, (host, other), at)
            if not delays:
                network.heal()
                job.close()
                continue
            expect(0 < min(delays) and max(delays) <= 3, f"the answers took {min(delays):.3f} to {max(delays):.3f} s")
            expect(not must_go_round, "no relay went round the cut")
            network.heal()
            # A pair that a relay has saved has lost nobody, and has no last step.
            spared = set(range(job.ranks)) - _ranks_that_said(job, "told").keys()
            send_signal([pid for each in job.launchers.values() for rank in spared for pid in each.pids_of(rank)], signal.SIGKILL)
            job.await_exit(30, success=False)
            named = re.findall(r"between rank \d+ on host (\d+) and rank \d+ on host (\d+)", job.output())
            expect({frozenset(map(int, pair)) for pair in named} == {frozenset((host, other))},
                   f"the launchers do not name just the two hosts:\n{job.output()[-2000:]}")
            answers.append({"fault": f"cut-pair-{cut}", "answered": len(delays), "slowest_s": round(max(delays), 3),
                            "running_again_s": None})
    return {"answers": answers}


@scenario(relays=False)
def large_packets_behind_a_full_link(setting, seconds=3):
    """As cut-pair with `--cut large`, but the answers have `seconds`. That 3 are not always enough is an open bug."""
    network = Network(8)
    with saturated(network, 0, **FULL_QUEUE):
        job, await_all = _start_ping_pong(setting, network, 0, 2)
        await_all("started")
        time.sleep(2)
        network.drop(*(f"{network.between([network[one]], [network[2 - one]])} ip length > 1400" for one in (0, 2)))
        at = time.time()
        delays = _await_answers(setting, job, (0, 2), at, seconds)
    return {"slowest_s": round(max(delays, default=0), 2)}


def _flood(machine, target, size, buffer):
    """Sends UDP packets of that size for ever. The socket blocks once `buffer` bytes of them are queued."""
    script = ("import socket\ns = socket.socket(type=socket.SOCK_DGRAM)\n"
              f"s.setsockopt(socket.SOL_SOCKET, 32, {buffer})\n"  # SO_SNDBUFFORCE
              f"import time\nwhile True: s.sendto(bytes({size}), ('{target.address}', 9)); time.sleep(0.0002)")
    return subprocess.Popen([*machine.enter, sys.executable, "-c", script])


def _fill_a_long_queue(network, buffer: int = 400_000):
    network[0].output(*"tc qdisc add dev eth0 root tbf rate 12mbit burst 16kb latency 2s".split())
    return _flood(network[0], network[1], 1400, buffer)


@scenario()
def put_behind_a_long_queue(setting, bytes=200_000):
    """TCP lets two packets at a time into host 0's queue of 0.4 s, so a put takes about 20 s. It must still arrive."""
    network = Network(4, whole_packets=True)
    # A socket that has room for a whole put may deliver it even after it has been closed.
    network[0].output("sh", "-c", "echo 4096 16384 32768 > /proc/sys/net/ipv4/tcp_wmem")
    job, await_all = _start_ping_pong(setting, network, 0, 2, bytes)
    await_all("started")
    flood = _fill_a_long_queue(network)
    began = time.time()

    def waiting():
        return sorted({8, 9, 10, 11} - _ranks_that_said(job, "going", began + 3).keys())
    until(lambda: not waiting(), lambda: f"the puts to ranks {waiting()}:\n{job.output()[-2000:]}", 50, interval=0.2)
    flood.kill()
    expect("told " not in job.output(), f"the queue cost a rank:\n{job.output()}")
    return {"seconds": round(time.time() - began, 1)}


@scenario()
def relay_behind_a_queue(setting, queue: int = 250_000, strip: int = 1000) -> dict:
    """Host 0's link is full, with a queue of about 0.25 s that loses nothing. Then it is cut from host 2. Nobody may fail."""
    network = Network(4, whole_packets=True)
    job, await_all = _start_ping_pong(setting, network, 0, 2, strip)
    await_all("started")
    flood = _fill_a_long_queue(network, queue)
    time.sleep(4)
    at = time.time()
    network.drop(*(network.between([network[one]], [network[2 - one]]) for one in (0, 2)))
    expect(not _await_answers(setting, job, (0, 2), at), f"no relay went round the cut:{job}")
    flood.kill()
    return {}


@scenario(relays=False)
def large_packets_behind_a_long_queue(setting):
    """Host 0's queue is about 0.4 s long, and loses nothing. Then its large packets to host 2 are dropped."""
    network = Network(4, whole_packets=True)
    job, await_all = _start_ping_pong(setting, network, 0, 2)
    await_all("started")
    flood = _fill_a_long_queue(network)
    time.sleep(4)
    expect("told " not in job.output(), f"the queue alone cost a rank:\n{job.output()}")
    at = time.time()
    network.drop(f"{network.between([network[0]], [network[2]])} ip length > 1000")
    slowest = max(_await_answers(setting, job, (0, 2), at), default=0)
    flood.kill()
    expect(slowest < 20, f"the answers took {slowest:.1f} s, as if the queue explained the losses")
    return {"slowest_s": round(slowest, 2)}


@scenario()
def queue_with_no_room_for_large_packets(setting, size=700, seconds=8):
    """Host 2's queue is limited in bytes, and kept so full that hardly a large packet gets in. That evicts nobody."""
    network = Network(4, whole_packets=True)
    job, await_all = _start_ping_pong(setting, network, 0, 2)
    await_all("started")
    feed("tc -batch -", f"qdisc add dev {network[2].port} root tbf rate 1mbit burst 4kb limit 36000")
    flood = _flood(network[1], network[2], size, 1_000_000)
    time.sleep(seconds)
    flood.kill()
    expect("told " not in job.output(), f"the queue cost a rank:\n{job.output()}")
    return {}


@scenario(relays=False)
def unheard_verdict(setting):
    """A host evicts another just after it has gone mute, so the job never hears. That must not count after the heal."""
    accuser, accused = 1, 4
    network = Network(5)
    job = NetworkJob(setting, network, 5, 5, {"HALYARD_FAILURE_TIMEOUT": "4s"})
    client = setting.halyard.parents[1] / "tests/bin/faults_first_contact"
    # The two connect, since a cut between hosts that exchange no data evicts nobody. The next incarnation only sleeps.
    script = f"mkdir {job.folder}/ran-$HALYARD_RANK && exec {client} 8 0 {accuser} {accused}; exec sleep 60"
    for host in range(job.hosts):
        job.launch(host, "run", "--restarts", 1, "--event-log", job.folder / f"events-{host}", program=["sh", "-c", script])
    job.await_matches(r"started (\d+)", job.ranks, START_SECONDS)
    network.drop(network.between([network[accused]], [network[accuser]]) + " meta l4proto udp")
    time.sleep(3.6)
    network.drop(network.between([network[accuser]], None))
    time.sleep(6)
    network.heal()
    time.sleep(8)  # for TCP, which has backed off
    believers = [host for host in range(job.hosts) if f"verdict {accused} 0 {accused} was evicted" in (job.folder / f"events-{host}").read_text()]
    expect(f"so rank {accused} is evicted" in job.launchers[accuser].out, f"no verdict:\n{job.output()}")
    expect(set(believers) <= {accuser}, f"the hosts {believers} had the verdict:\n{job.output()}")
    expect(re.findall(r"no longer host (\d+)", job.output()) == [str(accuser)], job.output())
    expect(not any(launcher.exited for launcher in job.launchers.values()), f"it took a second restart:\n{job.output()}")
    return {}


@scenario()
def deaf_after_a_fault(setting, gap=1.0, hosts=6, ranks=12):
    """A host is lost, and another stops receiving before the verdict. The 3 s count from the first fault."""
    lost, deaf = 1, 2
    network = Network(hosts)
    job = NetworkJob(setting, network, hosts, ranks)
    job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_shots", 1, job.folder / "stop"])
    job.await_matches(r"incarnation 0 steps", ranks, START_SECONDS)
    network.isolate([network[lost]])
    began = time.monotonic()
    time.sleep(gap)
    network.drop(network.between(None, [network[deaf]]))
    until(lambda: len(re.findall(r"(?m)^rank \d+: ", job.launchers[deaf].out)) == ranks // hosts,
          lambda: f"the deaf host's answers: {job}", 10, interval=0.01)
    seconds = time.monotonic() - began
    expect(seconds < 3, f"the deaf host was answered {seconds:.2f} s after the first fault")
    return {"answer_seconds": seconds}


@scenario()
def host_loses_data(setting, cut="data"):
    """Host 0 can pass no `data`, or no `large` packets, to any other. It must go whole, and its partner must stay."""
    match = {"data": "ip protocol tcp", "large": "ip length > 1400"}[cut]
    network = Network(4)
    job = NetworkJob(setting, network, 4, 8)
    job.launch_all("run", "--restarts", 1,
                   program=[setting.halyard.parents[1] / "tests/bin/faults_ping_pong", 2, 0, 1])
    job.await_matches(r"started \d+", job.ranks, START_SECONDS)
    time.sleep(1)  # until the start's barrier has been acknowledged, and only the two partners have data in flight
    network.drop(*(f"{network.between(*ends)} {match}" for ends in (([network[0]], None), (None, [network[0]]))))
    evicted = set(job.await_matches(r"so rank (\d+) is evicted", 1))
    job.await_matches(r"told ([23]) ", 2)
    expect(evicted <= {"0", "1"}, f"a healthy rank was evicted:\n{job.output()}")
    job.close()
    return {}


@scenario()
def two_hosts_lose_data(setting) -> dict:
    """Hosts 1 and 2 pass data only to each other. They must go, though host 0, the root of the tree, is in more broken pairs."""
    network = Network(5)
    with NetworkJob(setting, network, 5, 10) as job:
        job.launch_all("run", program=[setting.halyard.parents[1] / "tests/bin/faults_shots", 1, job.folder / "stop"])
        job.await_matches("steps as", job.ranks, START_SECONDS)
        time.sleep(1)
        cut = [network[1], network[2]]
        network.drop(*(f"{network.between(*ends)} ip protocol tcp" for ends in ((cut, None), (None, cut))))
        evicted = set(job.await_matches(r"so rank (\d+) is evicted", 1))
        expect(evicted <= set("2345"), f"a healthy rank was evicted:{job}")
    return {}
