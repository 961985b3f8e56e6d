#!/usr/bin/python3
"""0.3.0 ran a script of two programs with --resume-step for the first, and the second has saved since. This one must resume both. CONTROL=1: no
--resume-step.
"""
import shutil

import common  # noqa: F401
from machines import CONTROL, Job, build, main


def scenario():
    found, base = [], ["--input", "/dev/null"]
    for place in dict(DIRECTORY="shared", disks=False), {}:
        work = dict(program=["sh", "-c", "./loops && SHAPE=nested ./later"], **place)
        build("loops.c", old=True), shutil.copy("loops", "later")
        Job([0], options=base, hold=("main", 50), old=True, **work).reach().kill()
        Job([0], options=base + ([] if CONTROL else ["--resume-step", "main:40"]), hold=("outer", 3), old=True, **work).reach().kill()
        build("loops.c"), shutil.copy("loops", "later")
        last = Job([0], options=base, **work).finish().show()
        found.append((last.statuses()[0], last.resumed("outer")))
    return found != [(0, 3)] * 2, f"(status, the second program's step), where (0, 3) is right: {found}"


main(scenario)
