"""Members disagree about a group or a collective call. Each must get the documented status, and a new group must work.

It takes the options of run.py, and needs root."""
import collections
import os
import sys

import records
import run
from audit_job import AuditJob
from harness import enter_private_namespaces
from judge import NEXT_CALL

TIMEOUT = 4
OK, TIMED_OUT, INVALID_ARGUMENT, MISMATCH = 0, 2, 3, 6
STATUSES = {"tag": [TIMED_OUT], "order": [TIMED_OUT], "list": [TIMED_OUT], "parent": [TIMED_OUT],
            "lateness": [TIMED_OUT], "a close call": [OK, TIMED_OUT], "size": [MISMATCH], "call": [MISMATCH],
            "nothing, after a mismatch": [MISMATCH], "edge": [INVALID_ARGUMENT, MISMATCH]}


def violations(processes):
    everyone = list(range(len(processes)))
    for process in processes:
        if not process.first("finished"):
            yield f"rank {process.rank} did not finish"
        yield from (f"rank {process.rank} {each}" for each in process.all("gathered") if each["ranks"] != everyone)
    for calls in zip(*(process.all("disagreed") for process in processes)):
        deadline = min(call["began"] for call in calls) + TIMEOUT
        for process, call in zip(processes, calls):
            right = call["status"] in STATUSES[call["about"]] and call["unchanged"]
            if call["status"] == TIMED_OUT:
                right &= abs(call["at"] - deadline) < NEXT_CALL and call["named"] in set(everyone) - {process.rank}
            if not right:
                yield f"rank {process.rank} {call}"


def main():
    options = run.parse(client="build/tests/bin/audit_mismatch_client")
    enter_private_namespaces()
    os.environ["HALYARD_STARTUP_TIMEOUT"] = f"{TIMEOUT}s"
    job = AuditJob(options, restarts=0)
    job.await_end()
    processes, _ = records.load([job.folder])
    found = list(violations(processes)) if len(processes) == job.size else ["some ranks never started"]
    seen = collections.Counter((call["about"], call["status"]) for each in processes for call in each.all("disagreed"))
    print(*found, f"calls, by mismatch and status: {dict(seen)}", sep="\n")
    return 1 if found else 0


if __name__ == "__main__":
    sys.exit(main())
