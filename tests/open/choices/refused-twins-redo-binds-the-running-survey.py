#!/usr/bin/python3
"""A second job with --redo 0 is refused, since a running survey has the --checkpoint-dir. The survey's later saves must still resume. CONTROL=1: it
has no --redo.
"""
import common  # noqa: F401
from machines import CONTROL, Job, main, need


def scenario():
    base = ["--input", "/dev/null", "--tasks", 1, "--ranks-per-task", 1]
    running = Job([0], options=base, hold=("main", 50)).reach()
    need(Job([0], options=base + ([] if CONTROL else ["--redo", 0])).finish().show().statuses() == [1], "the second job was not refused")
    running.reach("main", 90).kill()
    last = Job([0], options=base).finish().show()
    return last.resumed("main") != 90, f"the task took up step {last.resumed('main')}, and had saved 90"


main(scenario)
