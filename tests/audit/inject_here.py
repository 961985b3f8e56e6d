"""For a job on many machines: harms this machine's clients, and notes what it did beside their records."""
import argparse
import signal

import faults
import records
from harness import send_signal


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", help="the folder that this machine's clients write to")
    parser.add_argument("--pause", type=float, metavar="SECONDS", help="stop them for this long, and do not kill")
    parser.add_argument("--ranks", type=int, default=1, help="how many of this machine's ranks")
    options = parser.parse_args()
    victims = list(records.Tail(options.records).newest().values())[-options.ranks:]
    ranks, pids = [victim.rank for victim in victims], [victim.pid for victim in victims]
    if options.pause is None:
        with faults.noted(options.records, "kill", ranks, "all"):
            send_signal(pids, signal.SIGKILL)
    else:
        faults.pause(options.records, "long pause" if options.pause > 2 else "short pause", ranks, pids, options.pause)


if __name__ == "__main__":
    main()
