#!/usr/bin/python3
"""A survey has been begun on two machines. --redo 0 is given on the one with the earlier start, and is stopped. The next job has both. CONTROL=1: the
redo is given on the other.
"""
import common  # noqa: F401
from machines import CONTROL, Job, main, need


def scenario():
    base = ["--tasks", 2, "--ranks-per-task", 1, "--input", "/dev/null"]
    script = 'echo unfinished >result$HALYARD_TASK; MACHINE=$HALYARD_TASK ./loops && echo whole >result$HALYARD_TASK'
    work = dict(program=["sh", "-c", script], HALYARD_IGNORE_FILES="*record,*result*")
    work["HALYARD_IGNORE_FILES"] = "*"
    for m in 0, 1:
        need(Job([m], ranks=2, options=base, **work).finish().statuses() == [0], "a survey failed")
    Job([int(CONTROL)], ranks=2, options=base + ["--redo", 0], hold=("main", 20), **work).reach().kill().show()
    last = Job([1, 0], options=base, **work).finish().show()
    result = open("result0").read().strip()
    return last.statuses() == [0, 0] and result != "whole", f"statuses {last.statuses()}; task 0's result is '{result}'"


main(scenario)
