#!/usr/bin/env python3
"""A job on 32 hosts with --restarts 3 is given a large file as its standard input, and loses host 0, once. The host that takes rank 0 over has no
copy of the input yet, and its link needs longer than HALYARD_STARTUP_TIMEOUT for one. The data moves all the time.

The job should go on from its checkpoint once the copy is there: a file of up to 1 GiB "can be read on any host".
The links have 20 Mbit/s. To be quick, the timeout is 10 s and the file has 120 MiB. With FULL=1 they are the default and 900 MiB.
CONTROL=1 gives a file of 4 MiB."""
import os
import signal

from hosts import CONTROL, Job, main, make_machines, now, sh, wait

FULL = bool(os.environ.get("FULL"))


def scenario():
    make_machines(32)
    sh(f"head -c {4 if CONTROL else 900 if FULL else 120}M /dev/urandom > input")
    job = Job(32, 32, ["./program", 50], ("--restarts", 3), **({} if FULL else {"HALYARD_STARTUP_TIMEOUT": "10s"}))
    job.launch(0, 0, before="exec < input && ")
    for m in range(1, 32):
        job.launch(m, m)
    job.expect("saved step", 10)
    for m in range(1, 32):
        sh(f"tc qdisc add dev port{m} root tbf rate 20mbit burst 256k latency 20ms")
    job.signal([0], signal.SIGKILL)
    began = now()
    wait(lambda: len(job.lines("restored step")) > 1 or job.has_ended(), 280)
    took, restored = now() - began, job.lines("restored step")[1:]
    open("enough", "w").close()
    statuses = set(job.statuses(20)[1:])
    print(*[line for line in dict.fromkeys(job.lines()) if not line.startswith("saved step")], sep="\n")
    if restored and not restored[-1].startswith("restored step 0 ") and statuses == {0}:
        return True, f"the job {restored[-1]} after {took:.0f} s"
    return False, f"one lost host ended the job after {took:.0f} s, and the other launchers' statuses are {statuses}"


main("resizable.c", scenario)
