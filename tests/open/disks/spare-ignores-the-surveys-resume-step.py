#!/usr/bin/python3
"""A survey is given --resume-step for task 1. A spare joins without that option, as known-issues.md advises, and gets task 1. It goes on from the
rejected step, in silence. CONTROL=1 gives the spare the option too.
"""
from machines import CONTROL, Job, main, need, until


def scenario():
    options = ["--tasks", 3, "--ranks-per-task", 1, "--input", "/dev/null"]
    script = 'if [ $HALYARD_TASK != 2 ]; then unset MISTAKE; else [ -z "$LATER" ] || unset HOLD; fi; MACHINE=$HALYARD_TASK exec ./loops'
    work = dict(program=["sh", "-c", script], DIRECTORY="shared", disks=False, STEPS=100)
    first = Job([0, 1], ranks=3, options=options, hold=("main", 50), MISTAKE="main 45", **work)
    need(until(lambda: len(first.events("held")) == 3, 30), "the tasks did not save"), first.kill()
    # Two slots, which tasks 0 and 1 keep for now.
    choice = ["--resume-step", "main.task-2:40"]
    second = Job([0, 1], ranks=2, options=choice + options, hold=("main", 60), LATER=1, **work)
    need(until(lambda: len(second.events("held")) == 2, 30), "the second job did not begin")
    if not CONTROL:
        second.options = [word for word in second.options if word not in choice]
    second.launch(2)
    need(until(lambda: second.events("result", machine=2), 30), "the spare got no task")
    second.hold("-", -1), second.finish().show()
    results = {e.machine: int(e.text) for e in second.events("result")}
    step = second.events("restored", machine=2)[0].step
    has_shown = set(second.statuses()) == {0} and results[0] != results[2]
    return has_shown, f"statuses {second.statuses()}; task 2 took up step {step}; results that should be alike: {results}"


main(scenario)
