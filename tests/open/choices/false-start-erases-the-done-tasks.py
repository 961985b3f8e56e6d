#!/usr/bin/python3
"""A survey has done 4 of 6 tasks. Its command is started on a new machine, and killed at the first save. The next job has all the disks. CONTROL=1:
no such start.
"""
import time

import common  # noqa: F401
from machines import CONTROL, Job, main, need, until


def scenario():
    base = ["--input", "/dev/null", "--tasks", 6, "--ranks-per-task", 1]
    work = dict(program=["sh", "-c", "[ $HALYARD_TASK -lt 4 -a -z \"$EARLY\" ] && unset HOLD; MACHINE=$HALYARD_TASK exec ./loops"], options=base)
    first = Job([0, 1], hold=("main", 50), **work)
    need(until(lambda: len(first.events("held")) == 2, 30), "no saves"), time.sleep(2), first.kill()
    if not CONTROL:
        Job([2], hold=("main", 10), EARLY=1, **work).reach().kill()
    last = Job([0, 1, 2], **work).finish().show()
    steps = {e.machine: e.step for e in last.events("restored")}
    return steps != {4: 50, 5: 50}, f"tasks 0-3 were done and 4-5 had saved 50; the job took up {steps}"


main(scenario)
