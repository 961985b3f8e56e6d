#!/usr/bin/python3
"""A survey keeps its checkpoints in a shared directory only. It is given --redo 1, and has notice before that task begins. The next job leaves the
option out, as the manual demands, and resumes the rejected work. CONTROL=1 gives the second job two slots, so that task 1 begins.
"""
from machines import CONTROL, Job, main, need, until


def scenario():
    options = ["--tasks", 2, "--ranks-per-task", 1, "--input", "/dev/null"]
    work = dict(program=["sh", "-c", 'if [ $HALYARD_TASK = 0 ]; then unset MISTAKE; fi; MACHINE=$HALYARD_TASK exec ./loops'], PACE_MS=10, STEPS=200,
                DIRECTORY="shared", disks=False)
    first = Job([0], ranks=2, options=options, hold=("main", 50), MISTAKE="main 45", **work)
    need(until(lambda: len(first.events("held")) == 2, 30), "the tasks did not save"), first.kill()
    second = Job([0], ranks=1 + CONTROL, options=options + ["--redo", 1], **work)
    need(until(lambda: len({e.machine for e in second.events("saved")}) == 1 + CONTROL, 30), "the second job did not save")
    second.launchers[0].terminate(), second.finish().show()
    third = Job([0], ranks=2, options=options, **work).finish().show()
    results = {e.machine: int(e.text) for e in third.events("result")}
    return third.statuses() == [0] and results[0] != results[1], f"status {third.statuses()}, and two results that should be alike: {results}"


main(scenario)
