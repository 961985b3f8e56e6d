#!/usr/bin/env python3
"""How long a large job takes to recover, restore and rebuild. It needs a build with the tests.

usage: BINARIES=build/bin PYTHONPATH=tests bench/recovery.py RANKS HOSTS

All the hosts are launchers on this machine. Three times, the ranks of one host are killed. A killed rank is noticed at
once, so add the time to detect silence. With more ranks than cores, the processor time for each rank says the most.
"""
import os
import signal
import sys
import tempfile
import time
from pathlib import Path

from harness import Job, send_signal, test_program, until


def processor_seconds():
    fields = Path("/proc/stat").read_text().split()[1:8]
    return (sum(map(int, fields)) - int(fields[3]) - int(fields[4])) / os.sysconf("SC_CLK_TCK")


def main(ranks, hosts):
    with tempfile.TemporaryDirectory() as folder, Job(hosts, ranks, folder=Path(folder)) as job:
        def wait_for(event, count):
            until(lambda: job.output().count(f" {event} ") >= count, lambda: str(job)[-2000:], 120, interval=0.02)

        job.launch_all("run", "--restarts", 9999,
                       program=[test_program("checkpoint_workload"), "every=5", "step_us=500000", "bytes=100000"])
        wait_for("saved", ranks)
        for loss in range(1, 4):
            victim = job.launchers[loss * hosts // 4]
            first = loss * hosts // 4 * (ranks // hosts)
            pids = [pid for rank in range(first, first + ranks // hosts) for pid in victim.pids_of(rank)]
            began, used = time.monotonic(), processor_seconds()
            send_signal(pids, signal.SIGKILL)
            wait_for("restored", ranks * (loss + 1))
            print(f"{ranks} ranks: {time.monotonic() - began:.2f} s, and "
                  f"{1e3 * (processor_seconds() - used) / ranks:.1f} ms of the machine's processor time for each rank")
            wait_for("saved", job.output().count(" saved ") + ranks)
        assert job.output().count(" start ") == ranks and "WRONG" not in job.output()


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
