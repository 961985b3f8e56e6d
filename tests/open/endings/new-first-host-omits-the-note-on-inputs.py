#!/usr/bin/env python3
"""A survey on three hosts has no declared input. The user edits the input, and submits it again. Host 0 is now another machine, with an empty disk.

The README says of this case that the survey "says that it has not checked". CONTROL=1 has host 2 be the new machine.
"""
from common import CONTROL, Job, read, sandbox, verdict, write
sandbox()


def survey(disks):
    jobs = [Job("halyard", "run", "-n", 3, "--hosts", 3, "--host-index", index, "--rendezvous", "127.0.0.1:7000", "--tasks", 6, "--ranks-per-task", 1,
                "--checkpoint-dir", disk, "--", "sh", "-c", "cp model image-$HALYARD_TASK", HALYARD_SECRET="a secret that is long enough") for index,
            disk in enumerate(disks)]
    statuses = [job.wait(60) for job in jobs]
    print(output := "".join(job.output for job in jobs), statuses)
    return statuses, output


write("model", "old")
if survey("abc")[0] != [0] * 3:
    verdict(2, "the first survey failed")
write("model", "new")
statuses, output = survey("abd" if CONTROL else "dbc")
is_silent = all("tasks:" in line for line in output.splitlines())
verdict(int(statuses == [0] * 3 and read("image-0") == "old" and is_silent),
        f"statuses {statuses}, images of the {read('image-0')} model, and {'no' if is_silent else 'a'} note")
