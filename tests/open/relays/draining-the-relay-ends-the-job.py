#!/usr/bin/python3
"""Hosts 0 and 1 cannot reach each other, and host 2 relays. There is no spare. Host 2 is then drained.

The drain should be refused, or the job go on.
CONTROL=1 leaves the cut out.
"""
import subprocess
from triangle import main, start, text


def scenario():
    launchers = start(spares=0)
    drain = subprocess.run(["halyard", "drain", "2", "--pid", str(launchers[2].pid)], capture_output=True, text=True, timeout=100)
    print(f"halyard drain: status {drain.returncode}: {(drain.stdout + drain.stderr).strip()}")
    before = text().count("saved step")
    return launchers, lambda: text().count("saved step") >= before + 3


main(scenario)
