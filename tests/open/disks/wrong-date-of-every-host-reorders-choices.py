#!/usr/bin/python3
"""A job whose only host is an hour ahead chooses a step. A job with the right date then chooses an earlier loop's, or redoes the task,
and must not take up what the first has saved. CONTROL=1 gives the first job the right date too.
"""
import os
import shutil

from machines import CONTROL, HERE, Job, disk, main, sh


def scenario():
    sh("cc", "-shared", "-fPIC", f"{HERE}/date.c", "-o", "date.so")
    wrong_date = {} if CONTROL else dict(LD_PRELOAD=os.path.abspath("date.so"))
    task = ["--tasks", 1, "--ranks-per-task", 1]
    right, found = Job([2], disks=False, SHAPE="later", STEPS=55).finish().result(), []
    for place in dict(DIRECTORY="shared", disks=False), {}:
        for options, first, then in ([], "second:40", ["--resume-step", "main:40"]), (task, "second.task-0:40", ["--redo", 0]):
            shutil.rmtree("shared", True), shutil.rmtree(disk(2))
            work, options = dict(SHAPE="later", STEPS=55, **place), ["--input", "/dev/null", *options]
            Job([2], options=options, hold=("second", 50), MISTAKE="main 45", **work).reach().kill()
            Job([2], options=[*options, "--resume-step", first], hold=("second", 50), MISTAKE="main 45", **work, **wrong_date).reach().kill()
            found.append(Job([2], options=options + then, **work).finish().show().result() == right)
    return not all(found), f"whether each result is right: {found}"


main(scenario)
