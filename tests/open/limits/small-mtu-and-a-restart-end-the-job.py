#!/usr/bin/python3
"""One of five hosts loses its large packets, and then a rank is killed. CONTROL=1: it loses all its TCP. KILL=0: no rank is killed."""
import os
import signal
from hosts import CONTROL, Job, address, main, make_machines, now, rules, sh, wait


def scenario():
    hosts, spares, bad = (int(os.environ.get(name, usual)) for name, usual in (("HOSTS", 5), ("SPARES", 0), ("BAD", 4)))
    make_machines(hosts + spares)
    for m in range(hosts + spares):
        sh(f"ip -n m{m} link set eth0 gso_max_segs 1")
    job = Job(2 * hosts, hosts, ["./program"], ["--restarts", "10"]).start(range(hosts + spares))
    job.expect("step", 6)
    job.expect("waits as a spare", spares)
    victim = next(pid for pid in job.pids([(bad + 1) % hosts]) if open(f"/proc/{pid}/comm").read() == "program\n")
    rules([f"ip {end} {address(bad)} {'ip protocol tcp' if CONTROL else 'ip length > 1000'} drop" for end in ("saddr", "daddr")])
    began = now()
    wait(lambda: job.lines("large packets vanish"), 1.8)  # ahead of the verdict
    if os.environ.get("KILL") != "0":
        os.kill(victim, signal.SIGKILL)
    steps = len(job.lines("step "))

    def healthy():
        return [launcher.poll() for m, launcher in job.launchers.items() if m != bad]

    wait(lambda: len(job.lines("step ")) > steps + 10 or None not in healthy(), 100, 0.1)
    open("stop", "w").close()
    took = now() - began
    wait(lambda: None not in healthy(), 20)
    return set(healthy()) == {0}, f"after {took:.0f} s, the healthy machines' statuses are {healthy()}: {job.lines('halyard: ')[-1:]}"


main("strips_to_all.c", scenario)
