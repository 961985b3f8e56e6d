#!/usr/bin/python3
"""Hosts 0 and 1 of a survey cannot reach each other, and host 2 relays for their launchers. Its drain must be refused, or the survey go on.
CONTROL=1: no cut.
"""
import common  # noqa: F401
from hosts import CONTROL, Job, address, main, make_machines, rules, wait


def scenario():
    make_machines(3)
    job = Job(3, 3, ["sh", "-c", "sleep 0.5; echo did $HALYARD_TASK"], ["--restarts", "5", "--tasks", "1000", "--ranks-per-task", "1"],
              HALYARD_REJOIN_TIMEOUT="15s").start()
    job.expect("did", 6)
    if not CONTROL:
        rules([f"ip saddr {address(a)} ip daddr {address(b)} drop" for a, b in ((0, 1), (1, 0))])
    job.expect("did", len(job.lines("did")) + 30)
    print("drain:", job.tool(2, "drain", "2", "--pid", job.launchers[2].pid))
    done = len(job.lines("did"))
    goes_on = wait(lambda: len(job.lines("did")) > done + 30 or job.has_ended(), 45) and not job.has_ended()
    return goes_on, f"{len(job.lines('did')) - done} more tasks; statuses {job.statuses(0)}; {job.lines('halyard: ')[-2:]}"


main("strips_to_all.c", scenario)
