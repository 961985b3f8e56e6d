#!/usr/bin/env python3
"""One survey command is started in the folder of line A, and then, while that runs, in the folder of line B. Both have the user's usual secret and
rendezvous, and each has its own --checkpoint-dir, and a launcher for every --host-index.

A plain job's second set of launchers says "nothing was run", and exits with 1. Neither survey may end with 0 and lack images. CONTROL=1 gives B
another rendezvous.
"""
import os
from common import CONTROL, Job, read, sandbox, until, verdict, write
sandbox()


def start(line, port):
    write(f"{line}/data", line)
    return [Job("halyard", "run", "-n", 2, "--hosts", 2, "--host-index", index, "--rendezvous", f"127.0.0.1:{port}", "--tasks", 16, "--ranks-per-task", 1,
                "--checkpoint-dir", f"saved-{index}", "--", "sh", "-c",
                "touch begun; until [ -e ../go ]; do sleep 0.1; done; sleep 0.3; cp data image-$HALYARD_TASK", folder=line,
                HALYARD_SECRET="a secret that is long enough", HALYARD_STARTUP_TIMEOUT="20s") for index in range(2)]


jobs = {"A": start("A", 7000)}
if not until(lambda: os.path.exists("A/begun"), 30):
    verdict(2, "the first survey did not get going: " + jobs["A"][0].output)
jobs["B"] = start("B", 7000 + CONTROL)
until(lambda: os.path.exists("B/begun"), 10), write("go", "")
found = {line: ([job.wait(60) for job in each], sum(read(f"{line}/image-{task}") == line for task in range(16))) for line, each in jobs.items()}
print(*(job.output for each in jobs.values() for job in each))
verdict(int(any(0 in statuses and images != 16 for statuses, images in found.values())),
        "; ".join(f"{line} ends with {statuses}, and has {images} of 16 images" for line, (statuses, images) in found.items()))
