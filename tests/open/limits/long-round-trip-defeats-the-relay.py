#!/usr/bin/python3
"""Two of three hosts lose each other's large packets, on an idle network with a round trip of RTT ms. CONTROL=1: with one of 1 ms."""
import os
import subprocess
from hosts import CONTROL, HERE, Job, address, main, make_machines, now, rules, sh, wait


def add_delay(count, round_trip_ms):
    sh(f"cc -O2 {HERE}/wire.c -o wire")
    assert subprocess.Popen(["./wire", str(round_trip_ms * 500)], stdout=subprocess.PIPE).stdout.readline()
    sh("ip link set wire up txqueuelen 20000; ip route add default dev wire table 9")
    sh("echo 0 > /proc/sys/net/ipv4/conf/all/rp_filter; echo 0 > /proc/sys/net/ipv4/conf/wire/rp_filter")
    for m in range(count):
        sh(f"ip rule add iif port{m} table 9 pref 30000")


def scenario():
    make_machines(3)
    add_delay(3, 1 if CONTROL else int(os.environ.get("RTT", 100)))
    for m in range(3):
        sh(f"ip -n m{m} link set eth0 gso_max_segs 1")
    job = Job(6, 3, ["./program"], []).start()
    job.expect("step", 6)
    size = "" if os.environ.get("ALL_PACKETS") else "ip length > 1000"
    rules([f"ip saddr {address(a)} ip daddr {address(b)} {size} drop" for a, b in ((0, 1), (1, 0))])
    began = now()
    wait(lambda: job.lines("told"), 40, 0.1)
    if job.lines("told"):
        return False, f"{now() - began:.1f} s after the cut: {job.lines('halyard: ')[-1:]}"
    open("stop", "w").close()
    statuses = job.statuses(30)
    return statuses == [0] * 3, f"statuses {statuses} after {len(job.lines('step'))} steps"


main("strips_to_all.c", scenario)
