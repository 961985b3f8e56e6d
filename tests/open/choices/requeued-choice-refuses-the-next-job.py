#!/usr/bin/python3
"""A job with --resume-step main:40 is requeued with the same command, and goes on. The next job leaves the option out, and must resume. CONTROL=1:
the requeued job has no option.
"""
import common  # noqa: F401
from machines import CONTROL, Job, main


def scenario():
    found = []
    for place in dict(DIRECTORY="shared", disks=False), {}:
        work, base = dict(STEPS=200, **place), ["--input", "/dev/null"]
        choice = base + ["--resume-step", "main:40"]
        Job([0], options=base, hold=("main", 50), **work).reach().kill()
        Job([0], options=choice, hold=("main", 100), **work).reach().kill()
        Job([0], options=base if CONTROL else choice, hold=("main", 150), **work).reach().kill().show()
        last = Job([0], options=base, **work).finish().show()
        found.append((last.statuses()[0], last.resumed("main")))
    return found != [(0, 150)] * 2, f"(status, step taken up), where (0, 150) is right: {found}"


main(scenario)
