#!/usr/bin/python3
"""--resume-step for a later loop is forgotten if the job is stopped while it repeats the first loop's last steps.

Step 50 of "second" holds a mistake. The job with `--resume-step second:40` takes steps of "main", and ends in good order at SIGTERM. The next
job leaves the option out, as the manual demands, and should not take step 50. CONTROL=1 stops the second job only once it is in "second".
"""
from machines import CONTROL, Job, fold, main, need, until


def scenario():
    work = dict(SHAPE="later", options=["--input", "/dev/null"])
    Job([0], ranks=2, hold=("second", 50), MISTAKE="second 45", **work).reach().kill()
    second = Job([0], ranks=2, PACE_MS=300, **work | dict(options=work["options"] + ["--resume-step", "second:40"]))
    need(until(lambda: second.events("restored", loop="second" if CONTROL else "main"), 30), "the second job did not begin")
    second.launchers[0].terminate(), second.finish().show()
    third = Job([0], ranks=2, **work).finish().show()
    right = 0
    for step in [*range(100)] * 2:
        right = fold(right, step)
    return third.statuses() == [0] and third.result() != right, f"status {third.statuses()}, and the result {third.result()} for {right}"


main(scenario)
