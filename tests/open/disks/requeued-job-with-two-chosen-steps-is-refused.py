#!/usr/bin/python3
"""A batch script has --resume-step main:100,second:40 and is requeued. The second time it is refused, though the manual says that it only goes back
again. CONTROL=1 names second:40 alone.
"""
from machines import CONTROL, Job, main


def scenario():
    found = []
    for place in (dict(DIRECTORY="shared", disks=False), {}):
        work, options = dict(SHAPE="later", STEPS=105, KIB=8, **place), ["--input", "/dev/null"]
        Job([0], options=options, hold=("second", 50), MISTAKE="second 45", **work).reach().kill()
        options += ["--resume-step", "second:40" if CONTROL else "main:100,second:40"]
        for stop in (70, 90):
            Job([0], options=options, hold=("second", stop), **work).reach().kill()
        found += Job([0], options=options, **work).finish().show().statuses()
    return any(found), f"statuses {found}"


main(scenario)
