#!/usr/bin/python3
"""Two surveys with different programs and object names share a directory. --redo 0 of one must not touch the other. CONTROL=1: no --redo.
"""
import shutil

import common  # noqa: F401
from machines import CONTROL, Job, main


def scenario():
    base = ["--tasks", 1, "--ranks-per-task", 1, "--input", "/dev/null"]
    place = dict(DIRECTORY="shared", disks=False)
    shutil.copy("loops", "other")
    other = dict(program=["./other"], SHAPE="nested", **place)
    Job([0], options=base, hold=("main", 90), **place).reach().kill()
    Job([0], options=base, hold=("outer", 1), **other).reach().kill()
    Job([0], options=base + ([] if CONTROL else ["--redo", 0]), **other).finish().show()
    last = Job([0], options=base, **place).finish().show()
    return last.resumed("main") != 90, f"the first survey took up step {last.resumed('main')}, and had saved 90"


main(scenario)
