"""The audit of grids, compression, checkpoints, spares and drains.

here     makes the machines out of network namespaces, and deals each fault when the job has got over the last.
machine  is started on each of many real machines, which deal the faults by the clock. See stencil_judge.py.

Both need root. HALYARD_* settings are passed on."""
import argparse
import os
import pathlib
import random
import secrets
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import records
from harness import Machine, TimedOut, enter_private_namespaces, sleep_until, until
from stencil import faults, judge
from stencil.machine import Operator

RARE = ["three_notices", "lose_three", "lose_for_long", "restart_job", "restart_job_after_zombie"]  # these need other options
WAIT_SECONDS = 75  # longer than the start-up deadline, so that the library gives up first


def parser_for():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("where", choices=["here", "machine"])
    parser.add_argument("records", help="a new folder")
    parser.add_argument("--halyard", default="build/bin/halyard", type=os.path.abspath)
    parser.add_argument("--client", default=os.path.abspath("build/tests/bin/audit_stencil_client"),
                        help="a command, with absolute paths")
    parser.add_argument("--arguments", nargs="*", default=[], help="the client's, after the folder")
    parser.add_argument("--hosts", type=int, default=6)
    parser.add_argument("--ranks-per-host", type=int, default=2)
    parser.add_argument("--spares", type=int, default=2)
    parser.add_argument("--restarts", type=int, default=10000)
    parser.add_argument("--max-guests", type=int)
    parser.add_argument("--compress", nargs="+", default=["on"], help="HALYARD_COMPRESS, for the machines in turn")
    parser.add_argument("--disks", help="where the machines' working directories are, if not among the records")
    parser.add_argument("--shared", action="store_true", help="they all have the same working directory")
    parser.add_argument("--checkpoint-dir", action="store_true", help="the launchers keep checkpoints in those")
    parser.add_argument("--kinds", nargs="*", choices=faults.SECONDS,
                        default=[kind for kind in faults.SECONDS if kind not in RARE])
    parser.add_argument("--hurry", action="store_true", help="here: do not let the job get over a fault before the next")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--loss", type=float, default=0.002, help="here: the share of packets that is dropped")
    parser.add_argument("--port", type=int, default=7000)
    parser.add_argument("--interface", default="eth0")
    parser.add_argument("--addresses", nargs="*", help="machine: those of the hosts, and then of the spares")
    parser.add_argument("--number", type=int, help="machine: its place among the addresses")
    parser.add_argument("--start", type=float, help="machine: the Unix time of the first fault")
    return parser


def plan(options):
    """Yields each fault's kind, its seed, and the machines in the order in which it picks them."""
    draws, machines = random.Random(options.seed), range(options.hosts + options.spares)
    for _ in range(options.rounds):
        for kind in draws.sample(options.kinds, len(options.kinds)):
            yield kind, draws.getrandbits(32), draws.sample(machines, len(machines))


def on_this_machine(options):
    me = Operator(options, options.number, [socket.gethostbyname(address) for address in options.addresses])
    me.start(me.usual_index)
    start = options.start
    for kind, seed, victims in plan(options):
        sleep_until(start)
        getattr(faults.Part(me, seed, victims, start), kind)()
        start += faults.SECONDS[kind]
    sleep_until(start)
    me.finish()


class LocalJob:
    def __init__(self, options):
        os.environ["HALYARD_SECRET"] = secrets.token_hex(16)
        self.machines = machines = [Machine() for _ in range(options.hosts + options.spares)]
        for machine in machines:
            machine.add_firewall(options.loss)
        addresses = [machine.address for machine in machines]
        self.operators = [Operator(options, number, addresses, each.enter) for number, each in enumerate(machines)]
        self.options, self.tail = options, records.Tail(options.records)

    def close(self):
        for machine in self.machines:
            machine.remove()

    def everywhere(self, act):
        with ThreadPoolExecutor(len(self.operators)) as pool:
            list(pool.map(act, self.operators))

    def start(self):
        self.everywhere(lambda me: me.start(me.usual_index))

    def settle(self):
        """Waits until every rank is on a host of its own index, has stepped for a second and has seen a save."""
        def working(process):
            restored = (process.all("restored") or [None])[-1]
            return (restored and restored["host"] == process.joined["host"] and process.first("saved", restored["at"])
                    and process.first("stepped", max(since, restored["at"]) + 1))

        since, size = time.time(), self.options.hosts * self.options.ranks_per_host
        until(lambda: sum(bool(working(process)) for process in self.tail.newest().values()) == size,
              "the ranks to work again", WAIT_SECONDS, interval=0.1)

    def deal(self, kind, seed, victims):
        victims.sort(key=lambda number: not self.operators[number].ranks())
        start = time.time()
        print(f"{start:.2f} {kind} {victims}", flush=True)
        self.everywhere(lambda me: getattr(faults.Part(me, seed, victims, start), kind)())


def here(options):
    job = LocalJob(options)
    job.start()
    try:
        job.settle()
        for fault in plan(options):
            job.deal(*fault)
            if not options.hurry:
                job.settle()
        job.settle()
    except TimedOut as what:
        print(f"Recover: {what}")
        judge.report([options.records], options.spares)
        return 1
    job.everywhere(Operator.finish)
    return judge.report([options.records], options.spares)


def main():
    options = parser_for().parse_args()
    pathlib.Path(options.records).mkdir(parents=True, exist_ok=True)
    if options.where == "machine":
        return on_this_machine(options)
    enter_private_namespaces()
    return here(options)


if __name__ == "__main__":
    sys.exit(main())
