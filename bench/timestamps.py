#!/usr/bin/env python3
"""Runs a command, and prints each line of its output with the time of day at which it came.

    timestamps.py halyard run ... -- halyard-seismic ... --log-every 10 >host-3.log

Once a second it adds a line with this machine's busy and stolen processor time and the bytes that it has sent.
useful_steps.py reads the logs of all the machines. Signals that end a job are passed on to the command.
"""
import signal
import subprocess
import sys
import threading
import time


def write(line):
    sys.stdout.write(f"{time.time():.4f} {line}\n")
    sys.stdout.flush()


def counters():
    """Busy, stolen and total processor time in ticks, and the bytes sent by the busiest interface but loopback."""
    with open("/proc/stat") as stat, open("/proc/net/dev") as devices:
        ticks = [int(word) for word in stat.readline().split()[1:9]]
        sent = [int(line.split(":")[1].split()[8]) for line in devices if ":" in line and " lo:" not in line]
    return sum(ticks) - ticks[3] - ticks[4] - ticks[7], ticks[7], sum(ticks), max(sent, default=0)


def sample():
    before = counters()
    while True:
        time.sleep(1)
        after = counters()
        busy, stolen, total, sent = (new - old for new, old in zip(after, before))
        write(f"machine: busy {busy / max(total, 1):.2f} stolen {stolen / max(total, 1):.2f} sent {sent}")
        before = after


def main():
    process = subprocess.Popen(sys.argv[1:], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    for number in signal.SIGTERM, signal.SIGQUIT:
        signal.signal(number, lambda number, frame: process.send_signal(number))
    threading.Thread(target=sample, daemon=True).start()
    for line in process.stdout:
        write(line.rstrip("\n"))
    write(f"exit status {process.wait()}")
    return process.returncode


if __name__ == "__main__":
    sys.exit(main())
