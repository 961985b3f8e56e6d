#!/usr/bin/python3
"""A job on 14 hosts with --min-hosts loses host 6, and shrinks to 13. Five saves later the machines that were started as hosts 10 to 13
are lost: a run of 4, under a third of 13. It should go on. CONTROL=1 leaves out --min-hosts, so that the job takes guests instead."""
from hosts import CONTROL, Job, main, make_machines, wait


def scenario():
    make_machines(14)
    job = Job(14, 14, ["./program", 50], ("--restarts", 3, *(() if CONTROL else ("--min-hosts", 6)))).start()
    job.expect("saved step", 2, 60)
    job.signal([6], 9)
    job.expect("restored", 2)
    job.expect("saved step", len(job.lines("saved step")) + 5)
    saved, restores = int(job.lines("saved step")[-1].split()[2]), len(job.lines("restored"))
    job.signal(range(10, 14), 9)
    wait(lambda: len(job.lines("restored")) > restores or job.lines("has been lost") or job.has_ended(), 90)
    if len(job.lines("restored")) == restores:
        wait(lambda: job.lines("too little"), 3)
        print(*job.lines("joining"), *job.lines("too little")[:1], sep="\n")
        return False, f"step {saved} was lost with 4 adjacent machines of 13"
    step = int(job.lines("restored")[-1].split()[2])
    return step >= saved and not job.lines("wrong"), f"the job had saved step {saved}, and went on from step {step}"


main("resizable.c", scenario)
