#!/usr/bin/python3
"""A survey with --resume-step for task 2 is stopped before that task begins. In the next job a new machine gets it. CONTROL=1: a machine of the
stopped job gets it.
"""
import time

import common  # noqa: F401
from machines import CONTROL, Job, main, need, until


def scenario():
    base = ["--tasks", 3, "--ranks-per-task", 1, "--input", "/dev/null"]
    script = 'if [ $HALYARD_TASK != 2 ]; then unset MISTAKE; else [ -z "$LATER" ] || unset HOLD; fi; MACHINE=$HALYARD_TASK exec ./loops'
    work = dict(program=["sh", "-c", script], restarts=3)
    first = Job([0, 1], ranks=3, options=base, hold=("main", 50), MISTAKE="main 45", **work)
    need(until(lambda: len(first.events("held")) == 3, 30), "the tasks did not save"), time.sleep(0.5), first.kill()
    second = Job([0, 1], options=base + ["--resume-step", "main.task-2:40"], hold=("main", 60), **work)
    need(until(lambda: len(second.events("held")) == 2, 30), "the second job did not begin"), second.kill().show()
    third = Job([0, 1], options=base, hold=("main", 70), LATER=1, **work)
    need(until(lambda: len(third.events("held")) == 2, 30), "the third job did not begin")
    if not CONTROL:
        third.launch(2)
        need(until(lambda: third.events("result", machine=2), 30), "the spare got no task")
    third.hold("-", -1), third.finish().show()
    results = {e.machine: int(e.text) for e in third.events("result")}
    return results[0] != results[2], (
        f"statuses {third.statuses()}; task 2 took up step {third.events('restored', machine=2)[0].step}; "
        f"results that should be alike: {results}")


main(scenario)
