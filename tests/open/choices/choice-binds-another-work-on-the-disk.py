#!/usr/bin/python3
"""Two works with different descriptions share a --checkpoint-dir. --resume-step main:40 of one must not touch the other. CONTROL=1: the step has no
name.
"""
import common  # noqa: F401
from machines import CONTROL, Job, main, need


def scenario():
    found, base = [], ["--input", "/dev/null"]
    for m, step in (0, 50), (1, 90):
        Job([m], options=base, hold=("main", step), DESCRIPTION="north").reach().kill()
        Job([m], options=base, hold=("main", 50), DESCRIPTION="south").reach().kill()
        need(Job([m], options=base + ["--resume-step", "40" if CONTROL else "main:40"], DESCRIPTION="south").finish().statuses() == [0], "the choice failed")
        last = Job([m], options=base, DESCRIPTION="north").finish().show()
        found.append((last.statuses()[0], last.resumed("main")))
    return found != [(0, 50), (0, 90)], f"(status, step taken up), where (0, 50) and (0, 90) are right: {found}"


main(scenario)
