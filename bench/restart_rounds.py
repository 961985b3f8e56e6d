#!/usr/bin/env python3
"""Counts a restart's job-wide rounds, by delaying all traffic between the ranks. It needs a build with the tests.

usage: BINARIES=build/bin PYTHONPATH=tests bench/restart_rounds.py kill|silence DELAY_MS REPEATS LIBRARY_FOLDER...

The seismic example runs on four launchers of this machine, so a round takes twice the delay. Each folder's libhalyard
is used in turn. A line has the ms from the table of endpoints to the last rank's joining, from that to its restore's
end, and from the fault to its first step.
"""
import re
import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import Job, program, until
from timeline import read_events

HOSTS = 4


def measure(fault: str, delay: str, library: str) -> list[int]:
    settings = {"HALYARD_IMPAIR": f"delay={delay}ms", "LD_LIBRARY_PATH": library}
    with tempfile.TemporaryDirectory() as folder, Job(HOSTS, HOSTS, environment=settings) as job:
        log = Path(folder, "events")
        log.touch()
        options = "run", "--restarts", 9, "--event-log", log
        seismic = [program("halyard-seismic"), "--size", "40x40x40", "--steps", 9999, "--checkpoint-every", 10]

        def await_event(kind: str, count: int) -> None:
            until(lambda: len(re.findall(rf"(?m)^\S+ {kind} ", log.read_text())) >= count, lambda: str(job), 60)

        job.launch_all(*options, program=seismic)
        job.launch_spare(HOSTS, None, *options, program=seismic).wait_for("waits as a spare")
        await_event("saved", 1)
        began = time.time()
        job.kill(HOSTS - 1) if fault == "kill" else job.launchers[HOSTS - 1].signal_all(signal.SIGSTOP)
        await_event("stepping", 2 * HOSTS)
        last = {event.kind: event.time for event in read_events([log])}
        spans = last["joined"] - last["endpoints"], last["restored"] - last["joined"], last["stepping"] - began
        return [round(1e3 * span) for span in spans]


if __name__ == "__main__":
    for _ in range(int(sys.argv[3])):
        for library in sys.argv[4:]:
            print(library, *measure(sys.argv[1], sys.argv[2], library), flush=True)
