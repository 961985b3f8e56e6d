"""A cut between two hosts that a set-up call or a checkpoint brings together for the first time."""

import signal
import time

from check_job import NetworkJob
from harness import Network, expect, send_signal, until
from scenarios.common import START_SECONDS, scenario


def start(setting, *stages, hosts=4, restarts=0, partner=2, **settings):
    network = Network(hosts)
    job = NetworkJob(setting, network, hosts, hosts, {"HALYARD_STARTUP_TIMEOUT": "600s", "PARTNER": str(partner), **settings})
    job.launch_all("run", "--restarts", restarts, program=[setting.halyard.parents[1] / "tests/bin/faults_new_partners", *stages])
    job.await_matches(rf"(\d+) before {stages[0]}", job.ranks, START_SECONDS)
    return network, job


def release(job, stage):
    send_signal(map(int, job.await_matches(rf"(\d+) before {stage}", job.ranks, START_SECONDS)), signal.SIGUSR1)


def answers(job, stage, partner=2):
    """Returns what rank 1 and its partner were told."""
    return job.await_matches(rf"rank (?:1|{partner}) after {stage}: (.*)\n", 2, 20)


def play(job, stage, partner=2):
    release(job, stage)
    return answers(job, stage, partner)


def both_ways(network, only="", pair=(1, 2)):
    return [network.between([network[one]], [network[other]]) + only for one, other in (pair, pair[::-1])]


def cut(network, only="", pair=(1, 2)):
    network.drop(*both_ways(network, only, pair))


@scenario(relays=False)
def first_contact_across_a_cut(setting, stage="group", hosts=4, partner=2, lose="tcp"):
    """The two lose `tcp` packets between them, or `all`. Both are answered, and not by the start-up timeout."""
    network, job = start(setting, stage, hosts=hosts, partner=partner)
    cut(network, {"tcp": " meta l4proto tcp", "all": ""}[lose], (1, partner))
    began = time.monotonic()
    answer = "ok" if stage == "save" or setting.relays else "peer failed"  # the hosts' store can fail no rank
    expect(play(job, stage, partner) == [answer] * 2, job.output())
    return {"answer_seconds": round(time.monotonic() - began, 2)}


@scenario(relays=False)
def first_contact_on_a_slow_route(setting, stage="connect", hosts=12, partner=3):
    """Two hosts do not observe each other. Nothing passes between them for 4 s, and then only datagrams for 3 s. Nobody may fail."""
    network, job = start(setting, stage, hosts=hosts, partner=partner)
    cut(network, pair=(1, partner))
    release(job, stage)
    time.sleep(4)
    network.heal(*both_ways(network, " meta l4proto tcp", (1, partner)))
    time.sleep(3)
    network.heal()
    expect(answers(job, stage, partner) == ["ok"] * 2, job.output())
    return {}


@scenario()
def first_reply_is_cut(setting, relay: str = "on", within: float = 3) -> dict:
    """Host 2's longer packets do not reach host 1, whose rank then makes its first put there. A relay must carry it.

    With no relay, the answer is due `within` so many seconds. That 3 are not always enough is an open bug.
    """
    network, job = start(setting, "put", hosts=3, HALYARD_RELAY=relay)
    network.drop(network.between([network[2]], [network[1]]) + " ip protocol tcp meta length > 80")
    time.sleep(3)  # until both have nothing else to attend to
    if relay == "on":
        expect(play(job, "put") == ["ok"] * 2, job.output())
        return {}
    release(job, "put")
    began = time.monotonic()
    until(lambda: "rank 1 after put" in job.output(), lambda: f"an answer to the put:{job}", 60, interval=0.01)
    seconds = time.monotonic() - began
    expect("rank 1 after put: peer failed" in job.output(), job.output())
    expect(seconds <= within, f"the answer is late: {seconds:.2f} s")
    return {"answer_seconds": round(seconds, 2)}


@scenario()
def save_across_cuts_in_turn(setting, gap: float = 1.3) -> dict:
    """A save waits for host 0, which is cut off for `gap` seconds, and then for host 3, which stays so."""
    network, job = start(setting, "save")
    began = time.monotonic()
    if gap:
        network.isolate([network[0]])
        release(job, "save")
        time.sleep(gap)
    network.heal(network.between([network[3]], None), network.between(None, [network[3]]))
    expect((answers if gap else play)(job, "save") == ["peer failed"] * 2, job.output())
    seconds = time.monotonic() - began
    expect(seconds <= 3, f"the answer is late: {seconds:.2f} s")
    return {"answer_seconds": round(seconds, 2)}


@scenario(relays=False)
def cut_between_saves(setting):
    """The two hold each other's shards, and are cut apart for a while long after the save. Nobody may fail."""
    network, job = start(setting, "save", "barrier")
    expect(play(job, "save") == ["ok"] * 2, job.output())
    time.sleep(10)  # a peer is monitored for 6.5 s after its last data
    cut(network)
    time.sleep(4)
    network.heal()
    expect(play(job, "barrier") == ["ok"] * 2, job.output())
    return {}


@scenario(relays=False)
def recovery_across_a_cut(setting, hosts=4, stage="rejoin"):
    """TCP does not pass between rank 1 and its parent in the world's tree, when the ranks `rejoin` or `finalize`."""
    network, job = start(setting, stage, hosts=hosts, restarts=1)
    launchers = "{ " + ", ".join(job.launcher_ports()) + " }"
    cut(network, f" tcp dport != {launchers} tcp sport != {launchers}", (0, 1))
    release(job, stage)
    began = time.monotonic()
    until(lambda: f"rank 0 after {stage}" in job.output(), f"an answer to halyard_{stage}", 20)
    expect(not setting.relays or (f"rank 0 after {stage}: ok" in job.output() and "evicted" not in job.output()), job.output())
    return {"answer_seconds": round(time.monotonic() - began, 2)}
