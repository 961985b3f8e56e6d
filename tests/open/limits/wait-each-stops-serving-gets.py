#!/usr/bin/python3
"""While the function of halyard_halo_wait_each computes, its rank should answer gets. CONTROL=1 uses halyard_halo_wait_with."""
from hosts import Job, main, make_machines


def scenario():
    make_machines(3)
    job = Job(3, 3, ["./program"], []).start()
    job.expect("slowest")
    slowest = float(job.lines("slowest")[0].split()[1])
    return slowest <= 0.5, f"the slowest get took {slowest} s"


main("slow_unpack.c", scenario)
