#!/usr/bin/python3
"""A host of a survey that runs with `--resume-step main.task-0:40` crashes once that task is done, and is started again with the same options and --spare.

It should join. CONTROL=1 gives no launcher the option.
"""
import time
from machines import CONTROL, Job, main, need, until


def scenario():
    options = ["--tasks", 40, "--ranks-per-task", 1, "--input", "/dev/null"]
    first = Job([0, 1, 2], restarts=2, options=options, hold=("main", 50))
    need(until(lambda: len(first.events("held")) == 3, 30), "the tasks did not save"), time.sleep(0.4), first.kill()
    second = Job([0, 1, 2], restarts=2, options=options + ["--resume-step", "main.task-0:40"] * (not CONTROL), PACE_MS=20)
    need(until(lambda: len(second.events("result")) >= 6, 40), "no task was done")
    second.kill([2]), time.sleep(4), second.launch(2)
    until(lambda: second.launchers[2].poll() is not None, 5)
    need(second.launchers[0].poll() is None, "the survey has ended")
    return second.show().launchers[2].poll() is not None, f"the spare's status is {second.launchers[2].poll()}"


main(scenario)
