#!/usr/bin/python3
"""--redo is to start a task afresh and ignore its older checkpoints. But the task is given up if the mended program has a larger state or a new
description, or if the old files have been emptied. CONTROL=1 leaves the program and the files as they were.
"""
import shutil

from machines import CONTROL, Job, disk, main, sh


def scenario():
    options, found = ["--input", "/dev/null", "--tasks", 1, "--ranks-per-task", 1], {}
    for case, place, change in (("larger state", dict(DIRECTORY="shared"), dict(KIB=128)),
                                ("new description", dict(DIRECTORY="shared"), dict(DESCRIPTION="v2")),
                                ("emptied files", dict(DIRECTORY="shared"), {}), ("emptied local files", {}, {})):
        shutil.rmtree("shared", True), shutil.rmtree(disk(0))
        Job([0], options=options, hold=("main", 50), **place).reach().kill()
        if not change and not CONTROL:
            sh("find", "shared" if place else "disk0", "-type", "f", "-name", "*step-*", "-exec", "truncate", "-s", 0, "{}", "+")
        job = Job([0], options=options + ["--redo", 0], HALYARD_STARTUP_TIMEOUT="10s", **place, **({} if CONTROL else change)).finish().show()
        found[case] = job.statuses()[0]
    return any(found.values()), f"statuses: {found}"


main(scenario)
