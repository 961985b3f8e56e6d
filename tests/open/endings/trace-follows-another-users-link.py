#!/usr/bin/env python3
"""In a folder that both may write, another user has made links with the names of a job's HALYARD_TRACE and --event-log. They lead to the job's own checkpoints.

docs/security.md says that other users cannot reach a checkpoint, and that their links are refused. So the checkpoints must stay as they are.
CONTROL=1 makes no links.
"""
import glob
import os
import subprocess
from common import CONTROL, Job, compile_c, read, run, sandbox, verdict
HERE = os.path.dirname(os.path.abspath(__file__))
sandbox()
os.chmod(".", 0o755)
program = compile_c("printer", read(HERE + "/printer.c"))


def user(number):
    return ["setpriv", "--reuid", str(number), "--regid", str(number), "--clear-groups"]


subprocess.run("mkdir -m 777 logs && mkdir home && chown 5001 home && chmod 1777 /var/tmp", shell=True, check=True)
if run(*user(5001), "halyard", "run", "-n", 1, "--checkpoint-dir", "home/saved", "--", program, STEPS=25)[0] != 0:
    verdict(2, "the first job failed; another user must be able to run Halyard")
parts = sorted(map(os.path.abspath, glob.glob("home/saved/*/*.part")))
before = [read(part, "rb") for part in parts]
for name, part in zip(("trace.json", "events"), parts * (not CONTROL)):
    subprocess.run([*user(5002), "ln", "-s", part, "logs/" + name], check=True)
job = Job(*user(5001), "halyard", "run", "-n", 1, "--event-log", "logs/events", "--", "timeout", "-s", "KILL", 1, program, STEPS=1000, PAUSE=100000,
          HALYARD_TRACE="logs/trace.json")
job.wait(30)
changed = sum(read(part, "rb") != bytes for part, bytes in zip(parts, before))
verdict(int(changed > 0), f"{changed} of {len(parts)} checkpoint files were written through the other user's links")
