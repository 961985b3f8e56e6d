#!/usr/bin/env python3
"""A survey's tasks print nothing, and write their results to another disk. The disk of the launcher's log is full for a second, which loses one of
its own lines of progress.

The job may end with 1 for that line. But no task has lost anything, so all should count as done, and not be computed again. CONTROL=1 leaves room on the disk.
"""
import os
import subprocess
import time
from common import CONTROL, Job, read, sandbox, shell, until, verdict, write
sandbox()
subprocess.run("mkdir disk && mount -t tmpfs -o size=64k none disk", shell=True, check=True)
write("disk/filler", "" if CONTROL else "x" * 65536)
write("task.sh", "echo $HALYARD_TASK >>runs; sleep 3; touch image-$HALYARD_TASK\n")
command = "exec halyard run -n 3 --tasks 3 --ranks-per-task 1 --checkpoint-dir saved --input /dev/null -- sh task.sh 2>>disk/log"
job = Job("sh", "-c", command)
if not until(lambda: len((read("runs") or "").split()) == 3, 30):
    verdict(2, "the survey did not get going")
time.sleep(1), os.remove("disk/filler")
first = job.wait(60)
second, _ = shell(command)
print(read("disk/log"))
runs = len(read("runs").split())
verdict(int(runs != 3), f"the jobs end with {first} and {second}, and the 3 tasks were run {runs} times")
