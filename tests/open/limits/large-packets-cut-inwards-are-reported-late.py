#!/usr/bin/python3
"""Large packets no longer reach one host, as when its MTU is too small. CONTROL=1: its own large packets are lost too."""
from hosts import CONTROL, Job, address, main, make_machines, now, rules, sh, wait


def scenario():
    make_machines(3)
    for m in range(3):
        sh(f"ip -n m{m} link set eth0 gso_max_segs 1")
    all_times = []
    for attempt in range(3):
        job = Job(3, 3, ["./program"], []).start()
        job.expect("step", 6)
        rules([f"ip {end} {address(2)} ip length > 1000 drop" for end in ["daddr"] + ["saddr"] * CONTROL])
        began = now()
        wait(lambda: len(job.lines("told")) >= 3, 70, 0.1)
        times = [round(float(line.split()[2]) - began, 2) for line in job.lines("told") if line.startswith("told")]
        all_times.append(max(times) if len(times) == 3 else 70)
        job.end()
        sh("nft delete table ip f; rm -rf /var/tmp/*")
    return max(all_times) < 3.3, f"in three jobs, the last rank was told {all_times} s after the cut"


main("blocks_to_all.c", scenario)
