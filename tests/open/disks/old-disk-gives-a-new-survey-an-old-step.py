#!/usr/bin/python3
"""A survey is killed, with a mistake in its tasks' checkpoints. The user mends the program, empties --checkpoint-dir and starts afresh, while
one machine is down. That comes back as a spare, and its old step must be neither taken up nor missed. CONTROL=1 empties its disk too.
"""
import shutil

from machines import CONTROL, Job, disk, fold, main, need, until


def scenario():
    options = ["--tasks", 4, "--ranks-per-task", 1, "--input", "/dev/null"]
    work = dict(program=["sh", "-c", "MACHINE=$HALYARD_TASK exec ./loops"], restarts=3, options=options)
    first = Job([0, 1, 2, 3], hold=("main", 50), MISTAKE="main 45", **work)
    need(until(lambda: len(first.events("held")) == 4, 30), "the first survey did not save"), first.kill()
    for machine in range(2 + 2 * CONTROL):
        shutil.rmtree(disk(machine))
    second = Job([0, 1], hold=("main", 20), **work)
    need(until(lambda: len(second.events("held")) == 2, 30), "the second survey did not begin")
    second.launch(2), second.launch(3)
    until(lambda: len({each.machine for each in second.events("restored") + second.events("error")}) == 4 or None not in second.statuses()[2:], 30)
    second.kill().show()
    third = Job([0, 1, 2, 3], **work).finish().show()
    right = 0
    for step in range(100):
        right = fold(right, step)
    results = {each.machine: int(each.text) == right for each in second.events("result") + third.events("result")}
    return results != dict.fromkeys(range(4), True) or second.events("error"), f"statuses {third.statuses()}; whether each task is right: {results}"


main(scenario)
