#!/usr/bin/python3
"""A choice of second:40 is stopped early. A mistyped one is refused. The next job must not take the rejected work. CONTROL=1: no mistyped job.
"""
import common  # noqa: F401
from machines import CONTROL, Job, main


def scenario():
    found, base = [], ["--input", "/dev/null"]
    for place in dict(DIRECTORY="shared", disks=False), {}:
        work = dict(SHAPE="later", STEPS=55, **place)
        Job([0], options=base, hold=("second", 50), MISTAKE="second 45", **work).reach().kill()
        Job([0], options=base + ["--resume-step", "second:40"], hold=("main", 52), **work).reach().kill()
        if not CONTROL:
            Job([0], options=base + ["--resume-step", "second:4"], **work).finish().show()
        last = Job([0], options=base, **work).finish().show()
        found.append((last.statuses()[0], last.resumed("second")))
    return (0, 50) in found, f"(status, step), where 50 was rejected: {found}"


main(scenario)
