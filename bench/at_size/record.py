#!/usr/bin/env python3
"""Runs one machine's launcher for a bounded time, causes its faults, and keeps in FOLDER what digest.py needs.

    record.py FOLDER --seconds 60 [--fault pause@30] [--profile PERF] -- halyard run --event-log FOLDER/events ...

Times count from when the hosts have met, so the machines need not be started together. A fault's may also be a Unix time.
"""
import argparse
import collections
import contextlib
import json
import os
import signal
import subprocess
import threading
import time
from pathlib import Path
from typing import Iterator

SAMPLES_A_SECOND = 10
A_YEAR = 365 * 86400  # seconds; a later time is a Unix time
GRACE = 4  # seconds, from asking the launcher to stop until killing it


def read(path: str) -> str:
    try:
        with open(path) as file:
            return file.read()
    except OSError:  # the process has ended
        return ""


def threads_of(pid: int) -> list[str]:
    try:
        return os.listdir(f"/proc/{pid}/task")
    except OSError:
        return []


def descendants(launcher: int) -> list[int]:
    parents = {int(name): read(f"/proc/{name}/stat").rpartition(")")[2].split()[1:2] for name in os.listdir("/proc") if name.isdigit()}
    found = [launcher]
    for pid in found:
        found += [child for child, parent in parents.items() if parent == [str(pid)]]
    return found[1:]


def send(pids: list[int], number: int) -> None:
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


def ranks_in(folder: Path) -> list[int]:
    """The living processes that have marked a step."""
    pids = (int(name[6:]) for name in os.listdir(folder) if name.startswith("steps-"))
    return sorted(pid for pid in pids if os.path.exists(f"/proc/{pid}"))


class Sampler:
    """Adds up the machine's time, and for each kind of thread how long it has run and has waited for a core."""

    def __init__(self, folder: Path, launcher: int, tunnel: str) -> None:
        self.folder, self.launcher = folder, launcher
        self.tunnels = [int(name) for name in os.listdir("/proc") if name.isdigit() and read(f"/proc/{name}/comm") == tunnel + "\n"]
        self.seen: dict[str, list[int]] = {}
        self.totals: dict[str, int] = collections.Counter()

    def threads(self) -> Iterator[tuple[str, int, str]]:
        kinds = [("launcher", "store", [self.launcher]), ("ranks", "background", ranks_in(self.folder)),
                 ("tunnel", "tunnel", self.tunnels), ("recorder", "recorder", [os.getpid()])]
        for first, others, pids in kinds:
            for pid in pids:
                yield from ((first if thread == str(pid) else others, pid, thread) for thread in threads_of(pid))

    def add_up(self) -> dict[str, int]:
        for kind, pid, thread in self.threads():
            if times := [int(word) for word in read(f"/proc/{pid}/task/{thread}/schedstat").split()]:
                before = self.seen.get(thread, [0, 0])
                self.totals[kind] += times[0] - before[0]
                self.totals[kind + "_queued"] += times[1] - before[1]
                self.seen[thread] = times
        devices = [line.split(":")[1].split() for line in read("/proc/net/dev").splitlines() if ":" in line and " lo:" not in line]
        sent, packets = max(((int(words[8]), int(words[9])) for words in devices), default=(0, 0))
        disks = [line.split() for line in read("/proc/diskstats").splitlines()]
        return {kind: nanoseconds // 10**6 for kind, nanoseconds in self.totals.items()} | {
            "sent_kb": sent // 1000, "packets": packets, "disk": max((int(words[12]) for words in disks), default=0)}

    def sample(self, in_full: bool) -> dict[str, int]:
        """In milliseconds."""
        with open("/proc/stat") as stat:
            user, nice, system, idle, iowait, irq, softirq, stolen = (10 * int(word) for word in stat.readline().split()[1:9])
        brief = {"time": int(1000 * time.time()), "stolen": stolen}
        if not in_full:
            return brief
        return brief | {"user": user + nice, "system": system, "idle": idle, "iowait": iowait, "softirq": irq + softirq} | self.add_up()


def cause(fault: str, folder: Path, launcher: int) -> None:
    victims, number = {"kill": (ranks_in(folder)[-1:], signal.SIGKILL), "notice": ([launcher], signal.SIGTERM),
                       "pause": ([launcher, *descendants(launcher)], signal.SIGSTOP)}[fault]
    with open(folder / "events", "a") as events:
        events.write(f"{time.time():.4f} fault {fault}\n")
    send(victims, number)


def keep_output(process: subprocess.Popen, path: Path) -> None:
    with open(path, "w", buffering=1) as output:
        for line in process.stdout or ():
            output.write(f"{time.time():.4f} {line}")


def watch(process: subprocess.Popen, given: argparse.Namespace) -> None:
    """Returns when the launcher has ended, or its time is up."""
    sampler = Sampler(given.folder, process.pid, given.tunnel)
    faults = sorted((float(when), name) for name, when in (fault.split("@") for fault in given.fault))
    deadline, met, count = time.time() + given.patience, None, 0
    with open(given.folder / "samples", "w") as samples:
        while process.poll() is None and time.time() < min(deadline, given.until):
            print(json.dumps(sampler.sample(count % SAMPLES_A_SECOND == 0)), file=samples)
            count += 1
            if met is None and " met" in read(f"{given.folder}/events"):
                met = time.time()
                deadline = met + given.seconds
            if met and faults and time.time() >= faults[0][0] + (met if faults[0][0] < A_YEAR else 0):
                cause(faults.pop(0)[1], given.folder, process.pid)
            time.sleep(1 / SAMPLES_A_SECOND)


def stop(process: subprocess.Popen) -> None:
    if process.poll() is None:
        everybody = [*descendants(process.pid), process.pid]
        process.terminate()
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(GRACE)
            return
        send(everybody, signal.SIGKILL)
        process.wait()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--patience", type=float, default=60, help="seconds for the hosts to meet")
    parser.add_argument("--until", type=float, default=float("inf"), help="a Unix time at which to stop in any case")
    parser.add_argument("--fault", action="append", default=[],
                        help="kill@SECOND, of one rank with marks; pause@SECOND, of the host for good; or notice@SECOND")
    parser.add_argument("--profile", metavar="PERF", help="sample the whole machine with this perf")
    parser.add_argument("--tunnel", default="", help="the name of a process that carries the machine's traffic")
    parser.add_argument("command", nargs="+")
    given = parser.parse_args()
    given.folder.mkdir(parents=True)
    (given.folder / "clock").write_text(str(time.time() - time.monotonic()))
    profiler = given.profile and subprocess.Popen(
        [given.profile, "record", "-q", "-a", "-e", "cpu-clock", "-F", "199", "-k", "CLOCK_MONOTONIC", "-B", "-N", "--no-bpf-event",
         "-o", given.folder / "profile"], stdin=subprocess.DEVNULL)
    marks = str(given.folder.resolve())
    process = subprocess.Popen(given.command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True,
                               errors="replace", env=os.environ | {"X_MARKS": marks, "HALYARD_IGNORE_FILES": marks + "/*"})
    keeper = threading.Thread(target=keep_output, args=(process, given.folder / "output"), daemon=True)
    keeper.start()
    watch(process, given)
    (given.folder / "end").write_text(str(time.time()))
    stop(process)
    keeper.join(1)
    if profiler:
        stop(profiler)


if __name__ == "__main__":
    main()
