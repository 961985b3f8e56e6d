#!/usr/bin/python3
"""Hosts 0 and 1 cannot reach each other, and host 2 relays. Host 2 is then lost. A spare, which reaches both, waits.

The spare should take host 2's ranks, and relay.
CONTROL=1 leaves the cut out.
"""
from triangle import main, start, text


def scenario():
    launchers = start(spares=1)
    launchers.pop(2).kill()
    return launchers, lambda: any(f"incarnation {n} saved" in text() for n in range(1, 7))


main(scenario)
