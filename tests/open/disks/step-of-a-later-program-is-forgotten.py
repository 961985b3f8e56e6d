#!/usr/bin/python3
"""A script runs two programs, each with a directory of its own. The job with `--resume-step backward:40` is stopped after the first.
The next job leaves the option out, and its second program must still go back. CONTROL=1 gives both one directory.
"""
import shutil

from machines import CONTROL, Job, build, main, need


def scenario():
    build("stage.c"), shutil.copy("stage", "forward"), shutil.copy("stage", "backward")
    open("model", "w").write("0\n")
    script = f'DIRECTORY=one ./forward forward model middle && test -z "$STOP" && DIRECTORY={"one" if CONTROL else "two"} ./backward backward middle result'
    work = dict(program=["sh", "-c", script], ranks=2, disks=False)
    need(Job([0], options=["--input", "model"], **work).finish().statuses() == [0], "the first job failed")
    Job([0], options=["--input", "model", "--resume-step", "backward:40"], STOP=1, **work).finish()
    third = Job([0], options=["--input", "model"], **work).finish().show()
    said = [line for line in third.output() if "backward begins" in line]
    return said != ["backward begins at step 40"], f"status {third.statuses()}; {said}"


main(scenario)
