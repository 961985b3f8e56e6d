"""What the scenarios share."""

import contextlib
import signal
import subprocess
import sys
import time

from check_job import NetworkJob
from harness import expect, send_signal, until
from harness.job import RENDEZVOUS_PORT

SCENARIOS = {}

START_SECONDS = 70  # longer than the start-up deadline, so that the library gives up first
PAST_A_VERDICT = 3.5  # seconds
# Light enough that a dozen jobs can run side by side.
PACED = {"rate": 40, "bytes": "2MiB"}
# A queue so short that it drops heartbeats along with data.
FULL_QUEUE = {"megabits": 30, "packets": 100}


def scenario(isolated=True, relays=True):
    """Without `relays` no launcher answers the ranks that call it as one, so a cut between two hosts is a failure.

    `run.py --relays` overrules that. The scenario then finds `setting.relays` set.
    """
    def register(function):
        function.isolated, function.relays = isolated, relays
        SCENARIOS[function.__name__.replace("_", "-")] = function
        return function
    return register


def expect_answers(report):
    """The judge has held the answers to the 3 s. This makes sure that the faults were what their names say."""
    for answer in report["answers"]:
        name = answer["fault"]
        if answer["phase"] == "takeover":
            continue  # halyard_rejoin absorbs a failure that comes while it waits
        expect(answer["calls"] or "1.5s" in name or name == "brief-cut", f"nobody had to answer {answer}")
        expect("recover" in answer["calls"] or "in-recovery" not in name, f"it missed the recovery: {answer}")
    return report


def repeat(seconds, gap, action):
    deadline = time.time() + seconds
    while time.time() < deadline:
        action()
        time.sleep(gap)


def busiest_path(network, machine):
    before = network[machine].connections()
    time.sleep(0.2)
    sent = {path: count - before.get(path, 0) for path, count in network[machine].connections().items()
            if str(RENDEZVOUS_PORT) not in path}
    return max(sent, key=sent.get)


@contextlib.contextmanager
def saturated(network, machine, megabits=100, packets=0):
    """By eight TCP streams each way."""
    sink = ("import socket, threading\n"
            "def drain(c):\n    while c.recv(1 << 20): pass\n"
            "s = socket.create_server(('', 6000))\n"
            "while True: threading.Thread(target=drain, args=s.accept()[:1]).start()")
    network[machine].throttle(f"{megabits}mbit", packets)
    pairs = [(machine, machine ^ 1), (machine ^ 1, machine)]
    processes = [subprocess.Popen([*network[target].enter, sys.executable, "-c", sink]) for _, target in pairs]
    until(lambda: all(network[target].output("ss", "-Hltn", "sport = 6000") for _, target in pairs), "the sinks to listen")
    for source, target in pairs * 8:
        flood = f"exec cat /dev/zero >/dev/tcp/{network[target].address}/6000"
        processes.append(subprocess.Popen([*network[source].enter, "bash", "-c", flood]))
    yield
    expect(all(process.poll() is None for process in processes), "a stream broke off")
    expect(network[machine].queue_statistics()["overlimits"] > 0, "the link was never full")
    send_signal([process.pid for process in reversed(processes)], signal.SIGKILL)


def start_first_contact(setting, network, ranks, bytes, gap_ms):
    """Starts first_contact.c, and returns a function that lets it go on, and expects it to end well."""
    job = NetworkJob(setting, network, len(network), ranks)
    for host in range(job.hosts):
        job.launch(host, "run", program=[setting.halyard.parents[1] / "tests/bin/faults_first_contact", bytes, gap_ms])
    pids = job.await_matches(r"started (\d+)", job.ranks, START_SECONDS)

    def finish():
        send_signal(map(int, pids), signal.SIGUSR1)
        job.await_exit(240)
    return finish
