#!/usr/bin/python3
"""Hosts 0 and 1 of four cannot reach each other. The other two are drained together. CONTROL=1: no cut.
"""
import os
import threading
import time

import common  # noqa: F401
from hosts import CONTROL, Job, address, main, make_machines, rules, wait


def scenario():
    make_machines(4)
    job = Job(4, 4, ["./program"], ["--restarts", "5"], HALYARD_REJOIN_TIMEOUT="15s", HALYARD_STARTUP_TIMEOUT="20s").start()
    job.expect("step", 6)
    if not CONTROL:
        rules([f"ip saddr {address(a)} ip daddr {address(b)} drop" for a, b in ((0, 1), (1, 0))])
    time.sleep(4)
    threads = [threading.Thread(target=lambda m=m: print(m, job.tool(m, "drain", m, "--pid", job.launchers[m].pid)))
               for m in map(int, os.environ.get("ORDER", "32"))]
    for t in threads:
        t.start(), time.sleep(0.2)
    for t in threads:
        t.join()
    time.sleep(3)
    done = len(job.lines("step "))
    goes_on = wait(lambda: len(job.lines("step ")) > done + 10 or job.has_ended(), 45) and not job.has_ended()
    return goes_on, f"statuses {job.statuses(0)}; {job.lines('halyard: ')[-2:]}"


main("strips_to_all.c", scenario)
