#!/usr/bin/python3
"""Three hosts, two of which fill host 0's 10 Mbit/s link with puts. Host 1's packets to host 0 are then dropped.

Host 2 should relay, and nobody fail. CONTROL=1 leaves the cut out."""
import time
from hosts import CONTROL, Job, address, main, make_machines, sh, wait


def scenario():
    make_machines(3)
    job = Job(3, 3, ["./program"], [], HALYARD_ENCRYPT="on").start()
    sh("nft -f -", "table ip f { chain c { type filter hook forward priority 0; }\n}\n")
    for m in range(3):
        sh(f"ip -n m{m} link set eth0 gso_max_segs 1")
    job.expect("ready", 3)
    sh("tc qdisc replace dev port0 root tbf rate 10mbit burst 16000 latency 100ms")
    open("go", "w").close()
    time.sleep(2.4)
    if job.lines("told"):
        raise RuntimeError(f"a rank failed before the cut: {job.lines()}")
    if not CONTROL:
        sh(f"nft add rule ip f c ip saddr {address(1)} ip daddr {address(0)} drop")
    wait(lambda: job.lines("told"), 6)
    open("stop", "w").close()
    statuses = job.statuses(40)
    return statuses == [0, 0, 0], f"the statuses are {statuses}. {' '.join(job.lines('told')[:1])}"


main("gather.c", scenario)
