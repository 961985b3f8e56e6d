#!/usr/bin/python3
"""A survey on one machine has tasks of about 3 s, and `--task-timeout 10s`. The user presses Ctrl-Z, and types `fg` 12 s later.

No task has run for 10 s, and Ctrl-Z on one host should fail nobody, so all should finish. With CONTROL=1 it is not suspended."""
import os
import subprocess
import time
from common import CONTROL, PYTHON, read, sandbox, until, verdict, write
import signal

sandbox()
write("shot.py", '''
import time
import halyard

halyard.init(resilient=True)
open("running", "w").close()
for step in range(100):
    halyard.world.barrier()
    time.sleep(0.03)
halyard.finalize()
''')
with open("output", "w") as output:
    job = subprocess.Popen(["halyard", "run", "-n", "2", "--tasks", "2", "--ranks-per-task", "2", "--restarts", "3", "--task-timeout", "10s",
                            "--", PYTHON, "shot.py"], stdin=subprocess.DEVNULL, stdout=output, stderr=output, process_group=0)
if not until(lambda: os.path.exists("running"), 30):
    verdict(2, "no task has started")
if not CONTROL:
    time.sleep(0.5)
    job.send_signal(signal.SIGTSTP)
    if not until(lambda: read(f"/proc/{job.pid}/stat").rpartition(")")[2].split()[0] == "T", 5):
        verdict(2, "the launcher has not stopped")
    time.sleep(12)
    job.send_signal(signal.SIGCONT)
status = job.wait(60)
print(read("output"), end="")
verdict(*((1, f"status {status}: a task that had run for 1 s was given up") if status else (0, "every task has finished")))
