#!/usr/bin/python3
"""One of four hosts stops passing UDP, and then a rank is killed. CONTROL=1: that host stops passing anything."""
import os
import signal
from hosts import CONTROL, Job, address, main, make_machines, now, rules, wait


def scenario():
    hosts, bad = int(os.environ.get("HOSTS", 4)), int(os.environ.get("BAD", 2))
    make_machines(hosts + 1)
    job = Job(2 * hosts, hosts, ["./program"], ["--restarts", "6"], HALYARD_STARTUP_TIMEOUT="8s").start(range(hosts + 1))
    job.expect("step", 6)
    job.expect("waits as a spare")
    victim = next(pid for pid in job.pids([(bad + 1) % hosts]) if open(f"/proc/{pid}/comm").read() == "program\n")
    rules([f"ip {end} {address(bad)} {'' if CONTROL else 'ip protocol udp'} drop" for end in ("saddr", "daddr")])
    began = now()
    os.kill(victim, signal.SIGKILL)
    job.expect("restarting")
    steps = len(job.lines("step "))

    def healthy():
        return [launcher.poll() for m, launcher in job.launchers.items() if m != bad]

    wait(lambda: len(job.lines("step ")) > steps + 10 or None not in healthy(), 150, 0.1)
    open("stop", "w").close()
    took = now() - began
    wait(lambda: None not in healthy(), 20)
    return set(healthy()) == {0}, f"after {took:.0f} s, the healthy machines' statuses are {healthy()}: {job.lines('halyard: ')[-1:]}"


main("strips_to_all.c", scenario)
