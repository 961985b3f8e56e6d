"""One host's link has just filled. The job must soon leave room on it for small packets, and nobody may fail.

It takes the options of run.py, and needs root. The small packets are its own, sent out of that host."""
import contextlib
import socket
import sys
import time

import records
import run
from audit_job import FULL_LINK, AuditJob
from harness import enter_private_namespaces

GRACE = 1  # seconds
SENT, GAP = 600, 0.005
MOST_LOST = 0.6  # paths that press on regardless cost about 75%, and those that give way 30 to 40%
SO_RCVBUFFORCE, MSG_CONFIRM = 33, 0x800


def datagram_socket(machine):
    with machine.inside():
        end = socket.socket(type=socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    end.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 1 << 22)
    end.bind((machine.address, 0))
    return end


def drain(end):
    """Returns how many datagrams were waiting."""
    count = 0
    with contextlib.suppress(BlockingIOError):
        while end.recv(1):
            count += 1
    return count


def main():
    options = run.parse()
    enter_private_namespaces()
    job = AuditJob(options)
    job.settle()
    full = job.machines[2]
    near, far = datagram_socket(full), datagram_socket(job.spare)
    near.connect(far.getsockname())
    near.send(b"a")  # so that no ARP has to cross the full link
    time.sleep(GRACE)
    full.throttle(**FULL_LINK)
    time.sleep(GRACE)
    drain(far)
    for _ in range(SENT):
        near.send(b"a", MSG_CONFIRM)
        time.sleep(GAP)
    time.sleep(GRACE)
    lost = 1 - drain(far) / SENT
    processes, _ = records.load([job.folder])
    failures = {told["message"] for process in processes for told in process.all("told")}
    print(*sorted(failures), f"{lost:.0%} of the small packets were lost", sep="\n")
    return 1 if failures or lost > MOST_LOST else 0


if __name__ == "__main__":
    sys.exit(main())
