#!/usr/bin/python3
"""A --redo is stopped before its task begins. In the next job a new machine runs that task, and saves. A later job must take that up. CONTROL=1: no
--redo.
"""
import time

import common  # noqa: F401
from machines import CONTROL, Job, main, need, until


def scenario():
    base = ["--tasks", 3, "--ranks-per-task", 1, "--input", "/dev/null"]
    work = dict(program=["sh", "-c", "MACHINE=$HALYARD_TASK exec ./loops"], restarts=3)
    second = Job([0, 1], options=base + ([] if CONTROL else ["--redo", 2]), hold=("main", 20), **work)
    need(until(lambda: len(second.events("held")) == 2, 30), "the redo did not begin"), time.sleep(0.5), second.kill()
    third = Job([0, 1], options=base, hold=("main", 70), **work)
    need(until(lambda: len(third.events("held")) == 2, 30), "the next job did not begin")
    third.launch(2)
    need(until(lambda: len(third.events("held")) == 3, 30), "the spare got no task"), time.sleep(0.5), third.kill().show()
    last = Job([2, 0, 1], options=base, **work).finish().show()
    steps = {e.machine: e.step for e in last.events("restored")}
    return steps != dict.fromkeys(range(3), 70), f"statuses {last.statuses()}; each task had saved 70, and took up {steps}"


main(scenario)
