"""Runs the audit on this machine, with hosts made of network namespaces, and judges it. It needs root.

Each round has one fault of each kind, in an order that the seed fixes. HALYARD_* settings are passed on."""
import argparse
import random
import sys
import time

import membership_faults
import faults
import judge
from audit_job import AuditJob
from harness import TimedOut, enter_private_namespaces

CLIENT = "build/tests/bin/audit_client"
# These are failures only where no launcher relays.
PARTIAL_CUTS = {"cut_pair", "cut_tcp_one_way", "stop_then_cut_pair", "cut_in_stages", "mute_in_stages"}


def parser_for(client=CLIENT):
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("records", help="a new folder")
    parser.add_argument("--halyard", default="build/bin/halyard")
    parser.add_argument("--client", default=client)
    parser.add_argument("--hosts", type=int, default=6)
    parser.add_argument("--ranks-per-host", type=int, default=2)
    parser.add_argument("--teams", type=int, default=2, help="each needs three hosts or more")
    parser.add_argument("--loss", type=float, default=0.002, help="the share of packets that is dropped")
    parser.add_argument("--kinds", nargs="*", choices=faults.KINDS + membership_faults.KINDS, default=faults.KINDS)
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--calm", type=float, default=1, help="seconds of work before each fault")
    parser.add_argument("--seed", type=int, default=2, help="an odd one uses registered memory, not the heap")
    parser.add_argument("--variants", nargs="*", choices=["bulk", "variables", "slow-set-up", "rare-calls", "strips"],
                        default=[], help="see client/variants.h")
    return parser


def parse(client=CLIENT):
    return parser_for(client).parse_args()


def run(options):
    draws = random.Random(options.seed)
    job = AuditJob(options, relays=PARTIAL_CUTS.isdisjoint(options.kinds))
    harm = membership_faults.MembershipFaults(job, draws)
    job.settle()
    for _ in range(options.rounds):
        for kind in draws.sample(options.kinds, len(options.kinds)):
            time.sleep(options.calm)
            print(f"{time.time():.2f} {kind}", flush=True)
            getattr(harm, kind)()
            job.settle()
    job.finish()


def judged(options, attack):
    """Makes the attack, prints the verdict on its records, and returns an exit status."""
    try:
        attack()
    except TimedOut as what:
        print(f"Recover: {what}")
        judge.report([options.records])
        return 1
    return judge.report([options.records])


def main(deal=run, parser=None):
    options = (parser or parser_for()).parse_args()
    enter_private_namespaces()
    return judged(options, lambda: deal(options))


if __name__ == "__main__":
    sys.exit(main())
