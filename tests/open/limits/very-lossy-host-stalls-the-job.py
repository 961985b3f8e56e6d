#!/usr/bin/python3
"""One host's link drops LOSS% of its packets, in a job with restarts and a spare. CONTROL=1: it drops them all."""
import os
import time
from hosts import CONTROL, Job, address, main, make_machines, now, rules, sh, wait


def scenario():
    make_machines(4)
    for m in range(4):
        sh(f"ip -n m{m} link set eth0 gso_max_segs 1")
    job = Job(6, 3, ["./program"], ["--restarts", "6"]).start(range(4))
    job.expect("step", 6)
    job.expect("waits as a spare")
    lossy = "" if CONTROL else f"numgen random mod 100 < {os.environ.get('LOSS', 65)}"
    rules([f"ip {end} {address(1)} {lossy} drop" for end in ("saddr", "daddr")])
    time.sleep(1)
    steps, began = len(job.lines("step ")), now()
    goes_on = wait(lambda: len(job.lines("step ")) > steps + 2, float(os.environ.get("PATIENCE", 75)), 0.1)
    return goes_on, f"{len(job.lines('step ')) - steps} steps and {len(job.lines('told'))} errors in {now() - began:.0f} s; {job.lines('halyard: ')[-1:]}"


main("strips_to_all.c", scenario)
