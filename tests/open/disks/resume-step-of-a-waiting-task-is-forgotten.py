#!/usr/bin/python3
"""--resume-step for a task is forgotten if the survey is stopped before that task's turn, so the next job goes on from the rejected step, and ends with 0.

Two tasks have saved step 50, and task 1's holds a mistake. The user gives `--resume-step main.task-1:40` to a pool with one slot. That job gets
SIGTERM while task 0 runs. The next job leaves the option out, as the manual demands. CONTROL=1 gives the second job two slots, so that task 1 begins.
"""
import time
from machines import CONTROL, Job, main, need, until


def scenario():
    options = ["--tasks", 2, "--ranks-per-task", 1, "--input", "/dev/null"]
    work = dict(program=["sh", "-c", 'if [ $HALYARD_TASK = 0 ]; then unset MISTAKE; fi; MACHINE=$HALYARD_TASK exec ./loops'], PACE_MS=10, STEPS=200)
    first = Job([0], ranks=2, options=options, hold=("main", 50), MISTAKE="main 45", **work)
    need(until(lambda: len(first.events("held")) == 2, 30), "the tasks did not save"), time.sleep(0.4), first.kill()
    second = Job([0], ranks=1 + CONTROL, options=options + ["--resume-step", "main.task-1:40"], **work)
    need(until(lambda: len({e.machine for e in second.events("saved")}) == 1 + CONTROL, 30), "the second job did not save")
    second.launchers[0].terminate(), second.finish().show()
    third = Job([0], ranks=2, options=options, **work).finish().show()
    results = {e.machine: int(e.text) for e in third.events("result")}
    return third.statuses() == [0] and results[0] != results[1], f"status {third.statuses()}, and two results that should be alike: {results}"


main(scenario)
