#!/usr/bin/env python3
"""Times what a resizing costs and gains, with halyard-seismic. Each host is a launcher on loopback with cores of its own.

    resize.py BIN-FOLDER stand    how long the job stands still for a drain, and for some changes of shape
    resize.py BIN-FOLDER grow     the rate before and after the hosts are doubled
    resize.py BIN-FOLDER lose     the rate before and after one host is lost with no spare; --no-range leaves guests
"""
import argparse
import os
import re
import secrets
import signal
import socket
import subprocess
import threading
import time


class Job:
    def __init__(self, given: argparse.Namespace, options: list[str]) -> None:
        self.given, self.options = given, options
        self.environment = os.environ | {"HALYARD_SECRET": secrets.token_hex(16), "HALYARD_MOVE_SLOW_HOSTS": "off"}
        with socket.socket() as probe:
            probe.bind(("127.0.0.1", 0))
            self.port = probe.getsockname()[1]
        self.steps: list[tuple[float, int]] = []
        self.launchers: list[subprocess.Popen] = []
        for host in range(given.hosts):
            self.start(f"--host-index={host}")
        self.await_step(given.warm_up)

    def start(self, role: str = "--spare") -> None:
        given, allowed = self.given, sorted(os.sched_getaffinity(0))
        cores = [str(allowed[(len(self.launchers) * given.ranks + each) % len(allowed)]) for each in range(given.ranks)]
        command = ["taskset", "-c", ",".join(cores), f"{given.bin}/halyard", "run", f"-n{given.hosts * given.ranks}",
                   f"--hosts={given.hosts}", role, f"--rendezvous=127.0.0.1:{self.port}", "--restarts=9", *self.options, "--",
                   f"{given.bin}/halyard-seismic", "--size", given.size, "--steps=20000", "--noise-sources=3000", "--log-every=1",
                   *given.solver.split()]
        self.launchers.append(subprocess.Popen(command, env=self.environment, text=True, stdin=subprocess.DEVNULL,
                                               stdout=subprocess.PIPE, stderr=subprocess.STDOUT))
        threading.Thread(target=self.read, args=[self.launchers[-1]], daemon=True).start()

    def read(self, launcher: subprocess.Popen) -> None:
        for line in launcher.stdout or []:
            if match := re.match(r"at step (\d+),", line):
                self.steps.append((time.monotonic(), int(match[1])))
            elif self.given.verbose:
                print(f"{time.monotonic():.3f} {line}", end="")

    def await_step(self, step: int) -> None:
        while not self.steps or self.steps[-1][1] < step:
            assert any(each.poll() is None for each in self.launchers), "the job has ended"
            time.sleep(0.05)

    def rate(self, seconds: float) -> float:
        """Steps a second, from now on."""
        first = len(self.steps)
        time.sleep(seconds)
        (began, one), (ended, other) = self.steps[first], self.steps[-1]
        return (other - one) / (ended - began)

    def gap_since(self, first: int) -> tuple[float, float, int]:
        """The longest time between two steps, when that ended, and how many steps were repeated."""
        steps = self.steps[first:]
        gap, end = max((later - earlier, later) for (earlier, _), (later, _) in zip(steps, steps[1:]))
        return gap, end, len(steps) - 1 - (steps[-1][1] - steps[0][1])

    def stand(self, *command: str) -> None:
        first = len(self.steps) - 1
        subprocess.run([f"{self.given.bin}/halyard", *command], env=self.environment, check=True, stdout=subprocess.DEVNULL)
        time.sleep(self.given.window / 2)
        gap, _, repeated = self.gap_since(first)
        print(f"{' '.join(command)}: stood {gap:.2f} s, repeated {repeated} steps", flush=True)

    def close(self) -> None:
        for launcher in self.launchers:
            launcher.kill(), launcher.wait()


def stand(job: Job) -> None:
    hosts, ranks = job.given.hosts, job.given.ranks
    for _ in range(hosts + 2):
        job.start()
    time.sleep(1)
    job.stand("drain", "1")
    for count in hosts - 1, hosts, 2 * hosts, hosts:
        job.stand("resize", f"--hosts={count}", f"-n{count * ranks}")
    job.stand("drain", "2")


def change(job: Job, act: str) -> None:
    before = job.rate(job.given.window)
    first, began = len(job.steps) - 1, time.monotonic()
    if act == "grow":
        for _ in range(job.given.hosts):
            job.start()
    else:
        job.launchers[job.given.hosts // 2].send_signal(signal.SIGKILL)
    time.sleep(job.given.settle)
    after = job.rate(job.given.window)
    gap, end, repeated = job.gap_since(first)
    print(f"{act}: {before:.1f} and then {after:.1f} steps/s, or {after / before:.2f} times; stepping after {end - began:.1f} s, "
          f"stood {gap:.2f} s, repeated {repeated} steps")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bin")
    parser.add_argument("what", choices=["stand", "grow", "lose"])
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--ranks", type=int, default=1, help="on each host")
    parser.add_argument("--size", default="300x300x300")
    parser.add_argument("--warm-up", type=int, default=150, help="steps, in which the waves fill the model")
    parser.add_argument("--window", type=float, default=5, help="seconds over which a rate is taken")
    parser.add_argument("--settle", type=float, default=5, help="seconds from the change to the second window")
    parser.add_argument("--solver", default="", help="further options for halyard-seismic")
    parser.add_argument("--no-range", action="store_true")
    parser.add_argument("--verbose", action="store_true")
    given = parser.parse_args()
    has_range = given.what != "stand" and not given.no_range
    job = Job(given, ["--min-hosts=2", f"--max-hosts={2 * given.hosts}"] if has_range else [])
    try:
        stand(job) if given.what == "stand" else change(job, given.what)
    finally:
        job.close()


if __name__ == "__main__":
    main()
