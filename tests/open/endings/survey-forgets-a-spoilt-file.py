#!/usr/bin/env python3
"""A restart of task 0 doubles lines of its undeclared file. The survey is interrupted during a later task, and the same command resumes it.

One of the two jobs must end with 65, or else the file must be right. CONTROL=1 leaves out the kill that causes the restart.
"""
import signal
import os
import time
from common import CONTROL, Job, compile_c, read, run, sandbox, until, verdict, write
HERE = os.path.dirname(os.path.abspath(__file__))
sandbox()
program = compile_c("frames", read(HERE + "/frames.c"))
command = ["halyard", "run", "-n", 1, "--tasks", 8, "--ranks-per-task", 1, "--restarts", 3, "--checkpoint-dir", "saved", "--input", "/dev/null",
           "--", "sh", "-c", f'[ $HALYARD_TASK != 2 ] || [ -e second ] || {{ touch waiting; sleep 60; }}; exec {program} append {int(not CONTROL)}']
job = Job(*command)
if not until(lambda: os.path.exists("waiting"), 30):
    verdict(2, "the survey did not come to task 2: " + job.output)
time.sleep(1.5)
job.process.send_signal(signal.SIGTERM)  # as at a scheduler's time limit
first = job.wait(60)
print(job.output, "-> status", first)
write("second", "")
second, output = run(*command)
lines = len(read("out-0").splitlines())
if second == 0 and first != 65 and lines != 30:
    verdict(1, f"the jobs end with {first} and 0, and task 0's file has {lines} lines for 30")
verdict(0, f"the jobs end with {first} and {second}, and task 0's file has {lines} lines")
