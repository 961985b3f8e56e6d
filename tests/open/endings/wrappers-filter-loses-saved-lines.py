#!/usr/bin/env python3
"""The ranks run as `./solve | grep -v DEBUG`. The job, which has --checkpoint-dir, is killed at step 55 of 100, and the same command resumes it.

Each line must be printed at least once, or the second job must not end with 0. CONTROL=1 leaves the filter out of the wrapper.
"""
import os
import time
from common import CONTROL, Job, compile_c, read, run, sandbox, until, verdict
HERE = os.path.dirname(os.path.abspath(__file__))
sandbox()
program = compile_c("printer", read(HERE + "/printer.c"))
command = ["halyard", "run", "-n", 1, "--checkpoint-dir", "saved", "--input", "/dev/null", "--", "sh", "-c", program
           + ("; exit" if CONTROL else " | grep -v DEBUG")]
job = Job(*command, STEPS=100, PAUSE=30000, MARK=55)
if not until(lambda: os.path.exists("marked"), 30):
    verdict(2, "the job did not get going: " + job.output)
job.process.kill(), job.wait(10), time.sleep(1)
status, output = run(*command, STEPS=100)
missing = [step for step in range(100) if f"step {step}\n" not in job.output + output]
verdict(int(status == 0 and bool(missing)), f"status {status}, and {len(missing)} of 100 lines were never printed")
