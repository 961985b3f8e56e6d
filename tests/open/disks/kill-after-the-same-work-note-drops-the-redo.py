#!/usr/bin/python3
"""A kill between the `same-work-*` note and the ledger's page keeps the permission and loses the --redo, so the next job accepts the stale result
with status 0.

A survey on two hosts with --input is done. The user corrects task 1's data, and runs it with HALYARD_SAME_WORK=on and --redo 1. Its disks take 0.5 s
for a rename, and the job is killed once the note is there. The next job has neither option, as the manual says. Should: it redoes task 1, or is
refused for the changed input. CONTROL=1 kills once the page has been written too.
"""
import glob
import os
import shutil
import time
from machines import CONTROL, Job, main, need, until


def scenario():
    def write(name, text):
        with open(name, "w") as file:
            file.write(text)

    def survey(*more, **settings):
        return Job([0, 1], options=["--tasks", 2, "--ranks-per-task", 1, "--input", "data", *more], program=["sh", "-c", task], **settings)

    task = "while [ -e wait ]; do sleep 0.1; done; cp data/$HALYARD_TASK result-$HALYARD_TASK"
    os.mkdir("data"), write("data/0", "good"), write("data/1", "bad")
    need(survey().finish().statuses() == [0, 0], "the first survey failed")
    pages = set(glob.glob("disk*/ck/done-tasks-*"))
    write("data/1", "mended"), write("wait", ""), os.mkdir("slow")
    write("slow/halyard", f'#!/bin/sh\nexec strace -D -f -o /dev/null -e trace=/rename -e inject=/rename:delay_enter=500000 {shutil.which("halyard")} "$@"\n')
    os.chmod("slow/halyard", 0o755)
    slow = survey("--redo", 1, HALYARD_SAME_WORK="on", PATH=os.path.abspath("slow") + ":" + os.environ["PATH"])
    need(until(lambda: glob.glob("disk*/ck/same-work-*"), 30), "no note came")
    if CONTROL:
        need(until(lambda: not pages & set(glob.glob("disk*/ck/done-tasks-*")), 30), "no page came"), time.sleep(4)
    else:
        time.sleep(0.1)
    slow.kill(), time.sleep(1), os.remove("wait")
    last = survey().finish().show()
    result = open("result-1").read()
    return 0 in last.statuses() and result != "mended", f"the next job ended with {last.statuses()}, and task 1's result is of the data '{result}'"


main(scenario)
