#!/usr/bin/env python3
"""A job on 4 hosts with links of 100 Mbit/s is given a file of 900 MiB as its standard input. After its tenth save it loses host 0.
All settings are the defaults.

The job should go on from its checkpoint: "Three or more hosts that lie far apart keep a copy of rank 0's input. Rank 0 starts once they
have it". CONTROL=1 gives a file of 100 MiB."""
import signal

from hosts import CONTROL, Job, main, make_machines, now, sh, wait


def scenario():
    make_machines(4)
    sh(f"head -c {100 if CONTROL else 900}M /dev/urandom > input")
    for m in range(4):
        sh(f"tc qdisc add dev port{m} root tbf rate 100mbit burst 256k latency 20ms")
    job, began = Job(4, 4, ["./program", 50]), now()
    job.launch(0, 0, before="exec < input && ")
    for m in range(1, 4):
        job.launch(m, m)
    job.expect("saved step", 10, 200)
    print(f"the tenth save came after {now() - began:.0f} s")
    job.signal([0], signal.SIGKILL)
    wait(lambda: len(job.lines("restored step")) > 1 or job.has_ended(), 100)
    restored = job.lines("restored step")[1:]
    open("enough", "w").close()
    statuses = set(job.statuses(20)[1:])
    print(*[line for line in dict.fromkeys(job.lines()) if not line.startswith("saved step")], sep="\n")
    if restored and not restored[-1].startswith("restored step 0 ") and statuses == {0}:
        return True, f"the job {restored[-1]}"
    return False, f"one lost host ended a job that had saved ten times, and the other launchers' statuses are {statuses}"


main("resizable.c", scenario)
