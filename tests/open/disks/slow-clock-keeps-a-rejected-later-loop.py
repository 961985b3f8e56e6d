#!/usr/bin/python3
"""A job with --resume-step second:40 has one host whose date is an hour ahead. A later --resume-step main:40 then leaves the later loop in use, with the
mistaken result. CONTROL=1 gives that host the right date.
"""
import os

from machines import CONTROL, HERE, Job, main, need, sh


def scenario():
    sh("cc", "-shared", "-fPIC", f"{HERE}/date.c", "-o", "date.so")
    work = dict(SHAPE="later", STEPS=55, DIRECTORY="shared", disks=False)
    options = ["--input", "/dev/null"]
    right = Job([0, 1, 2], options=options, **{**work, "DIRECTORY": "calm"}).finish().result()
    Job([0, 1, 2], options=options, MISTAKE="main 45", **work).finish()
    wrong_date = {} if CONTROL else dict(LD_PRELOAD=os.path.abspath("date.so"))
    second = Job([0, 1, 2], options=options + ["--resume-step", "second:40"], MISTAKE="main 45", **work, **wrong_date).finish().show()
    need(second.statuses() == [0] * 3, "the second job failed")
    third = Job([0, 1, 2], options=options + ["--resume-step", "main:40"], **work).finish().show()
    return third.statuses() == [0] * 3 and third.result() != right, f"statuses {third.statuses()}, result {third.result()}, and {right} is right"


main(scenario)
