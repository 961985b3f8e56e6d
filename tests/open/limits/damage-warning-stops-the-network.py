#!/usr/bin/python3
"""A rank prints to stderr while the launcher's reader pauses, and a link damages 1% of its packets. CONTROL=1: no damage."""
import os
import subprocess
from hosts import CONTROL, Job, main, make_machines, rules, sh, wait


def scenario():
    make_machines(2)
    os.mkfifo("pipe")
    reader = os.open("pipe", os.O_RDONLY | os.O_NONBLOCK)
    os.environ.pop("CONTROL", None)
    job = Job(2, 2, ["./program"], [], output="pipe")
    for m in range(2):
        sh(f"ip -n m{m} link set eth0 gso_max_segs 1")
    job.launch(0, 0)
    job.output = "output"
    job.launch(1, 1)

    def count(name):
        return len(open(name).readlines()) if os.path.exists(name) else 0

    assert wait(lambda: count("printing") and count("steps") > 200, 30)
    if not CONTROL:
        rules(["ip length > 1000 numgen random mod 100 < 1 meta l4proto tcp @th,1200,8 set @th,1200,8 ^ 4"])
    wait(lambda: count("told"), 8)
    open("stop", "w").close()
    os.set_blocking(reader, True)
    subprocess.Popen(["cat"], stdin=reader, stdout=subprocess.DEVNULL)
    statuses = job.statuses(30)
    return statuses == [0, 0], f"statuses {statuses} after {count('steps')} puts; " + (open("told").readline().strip() if count("told") else "nobody failed")


main("prints_beside_puts.c", scenario)
