#!/usr/bin/python3
"""A job script runs two programs, the second on the result of the first. --resume-step 40 takes the first back, but the second takes up its own step 40,
which came of the mistake. CONTROL=1 removes the checkpoints of the second by hand.
"""
import glob
import shutil

from machines import CONTROL, Job, build, main, need


def scenario():
    build("stage.c"), shutil.copy("stage", "forward"), shutil.copy("stage", "backward")
    open("model", "w").write("0\n")
    found = []
    for place in (dict(DIRECTORY="shared", disks=False), {}):
        work = dict(program=["sh", "-c", "./forward forward model middle && ./backward backward middle result"], ranks=2, **place)
        need(Job([0], options=["--input", "model"], MISTAKE=1, **work).finish().statuses() == [0], "the first job failed")
        for choice in ["40", "forward:40"][:1 if CONTROL else 2]:
            if CONTROL and not place:
                continue
            if CONTROL:
                shutil.rmtree(glob.glob("shared/backward*")[0])
                choice = "forward:40"
            job = Job([0], options=["--input", "model", "--resume-step", choice], **work).finish().show()
            found.append((choice, job.statuses()[0], int(open("middle").read()), int(open("result").read())))
    has_shown = any(status == 0 and result != 110 for _, status, _, result in found)
    return has_shown, f"(option, status, first result, second result), where 55 and 110 are right: {found}"


main(scenario)
