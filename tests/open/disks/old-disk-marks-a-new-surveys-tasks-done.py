#!/usr/bin/python3
"""A survey has ended with a mistake in its program. The user mends it, empties --checkpoint-dir and the results, and starts afresh, while one machine is
down. That machine comes back as a spare, with its old disk. The running survey takes its list for its own, skips every task that has not begun, and
ends with 0. CONTROL=1 empties that disk too.
"""
import shutil

from machines import CONTROL, Job, disk, main, need, until


def scenario():
    open("model", "w").write("1")
    options = ["--tasks", 12, "--ranks-per-task", 1, "--input", "model"]
    work = dict(program=["sh", "-c", "MACHINE=$HALYARD_TASK exec ./loops"], restarts=3)
    need(Job([0, 1, 2, 3], options=options, MISTAKE="main 5", **work).finish().statuses() == [0] * 4, "the first survey failed")
    for machine in range(3 + CONTROL):
        shutil.rmtree(disk(machine))
    second = Job([0, 1, 2], options=options, hold=("main", 50), **work)
    need(until(lambda: len(second.events("held")) == 3, 30), "the second survey did not begin")
    second.launch(3)
    need(until(lambda: any("joining" in line for line in second.output()), 30), "the spare did not join")
    until(lambda: len(second.events("held")) == 4 or any(" 9 done" in line for line in second.output()), 3)
    second.hold("-", -1), second.finish().show()
    ran = sorted({e.machine for e in second.events("result")})
    return set(second.statuses()) == {0} and len(ran) < 12, f"statuses {second.statuses()}, and of 12 tasks these have run: {ran}"


main(scenario)
