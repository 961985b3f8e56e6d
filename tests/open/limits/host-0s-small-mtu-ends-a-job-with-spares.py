#!/usr/bin/python3
"""One host of a job with restarts and a spare loses its large packets for good. CONTROL=1: it loses all its TCP."""
import os
import time
from hosts import CONTROL, Job, address, main, make_machines, now, rules, sh, wait


def scenario():
    hosts, spares, bad = (int(os.environ.get(name, usual)) for name, usual in (("HOSTS", 2), ("SPARES", 1), ("BAD", 0)))
    make_machines(hosts + spares)
    for m in range(hosts + spares):
        sh(f"ip -n m{m} link set eth0 gso_max_segs 1")
    job = Job(2 * hosts, hosts, ["./program"], ["--restarts", "10"]).start(range(hosts + spares))
    job.expect("step", 6)
    job.expect("waits as a spare", spares)
    what = os.environ.get("WHAT", "ip protocol tcp" if CONTROL else "ip length > 1000")
    rules([f"ip {end} {address(bad)} {what} drop" for end in os.environ.get("ENDS", "saddr daddr").split()])
    began = now()
    time.sleep(1)
    steps = len(job.lines("step "))

    def healthy():
        return [launcher.poll() for m, launcher in job.launchers.items() if m != bad]

    wait(lambda: len(job.lines("step ")) > steps + 20 or None not in healthy(), 100, 0.1)
    open("stop", "w").close()
    took = now() - began
    wait(lambda: None not in healthy(), 20)
    return set(healthy()) == {0}, f"after {took:.0f} s, the healthy machines' statuses are {healthy()}: {job.lines('halyard: ')[-1:]}"


main("strips_to_all.c", scenario)
