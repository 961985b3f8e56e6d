#!/usr/bin/env python3
"""Runs halyard-rtm as the tasks of a pool in network namespaces, with the faults of campaign.py. It needs root.

With --deaths, the whole pool is also killed so many times, and resumed from its disks. It fails unless the image is that
of a calm run to the bit, and no checkpoint was lost, which halyard-rtm would hide by starting the shot again.
"""
import argparse
import math
import re
import subprocess
import time
from collections import Counter
from pathlib import Path

from campaign import KINDS, Campaign
from harness import HANG_SECONDS, Network, enter_private_namespaces, expect, program
from pool import Pool, Shape


def strike_until(campaign: Campaign, shots: float) -> None:
    """Deals faults until so many shots have been written."""
    campaign.pool.start_all().await_matches("migrating shot", 1)
    campaign.agenda.enter(campaign.options.gap / 2, 0, campaign.strike)
    written, progress_at = 0, time.monotonic()
    while written < shots:
        campaign.agenda.run(blocking=False)
        time.sleep(0.1)
        if written < (written := sum(re.fullmatch(r"shot-\d+", each.name) is not None for each in campaign.pool.folder.glob("shots/*/*"))):
            progress_at = time.monotonic()
        expect(time.monotonic() - progress_at < HANG_SECONDS, f"the pool hangs: {campaign.faults}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=lambda text: Path(text).resolve(), help="a new one")
    for name, default in dict(hosts=8, slots=2, tasks=48, ranks=2, every=50, deaths=0, seed=1).items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--size", default="200x1x80")
    parser.add_argument("--gap", type=float, default=2, help="seconds between faults")
    parser.add_argument("--outage", type=float, nargs=2, default=(1, 14), help="the least and most seconds that one lasts")
    parser.add_argument("--kinds", nargs="+", choices=KINDS, default=KINDS)
    options = parser.parse_args()
    enter_private_namespaces()
    options.folder.mkdir()
    rtm = [program("halyard-rtm"), "--size", options.size, "--shots", str(options.tasks), "--shot-dir", options.folder / "shots"]
    calm = subprocess.Popen([program("halyard"), "run", "-n", "1", "--", *rtm], stdout=subprocess.PIPE, text=True)
    shape = Shape(options.hosts, options.slots, options.tasks, options.ranks)
    network, faults = Network(shape.hosts), Counter()
    before_the_last = shape.tasks - shape.hosts * shape.slots // shape.ranks
    for life in range(options.deaths + 1):
        with Pool(options.folder, shape, network, "disk-{}" if options.deaths else None) as pool:
            pool.program = [*rtm, "--checkpoint-every", options.every]
            campaign = Campaign(pool, network, argparse.Namespace(**vars(options) | {"seed": f"{options.seed} {life}"}))
            strike_until(campaign, before_the_last * (life + 1) / (options.deaths + 1))
            faults.update(fault.kind for fault in campaign.faults)
            if life < options.deaths:
                pool.crash(*pool.launchers)
                for machine in network:
                    machine.reset_connections()
                    machine.plug(True)
            else:
                for fault in campaign.faults:
                    if fault.ended == math.inf:
                        campaign.mend(fault, rejoins=False)
                pool.await_exit(HANG_SECONDS)
        for log in options.folder.glob("host*.log"):
            log.rename(log.with_name(f"life{life}-{log.name}"))

    said = "".join(log.read_text() for log in options.folder.glob("*.log"))
    right, checksums = calm.communicate()[0].splitlines()[-1], set(re.findall(r"checksum \w{16}", said))
    expect(checksums == {right}, f"{checksums}, and not {right}")
    losses = re.findall(".*(?:starting again|go(?:es|ing) back).*", said)
    expect(not losses, f"checkpoints were lost: {losses}")
    resumed = Counter(re.findall(r"(\w+) loop: resumed", said))
    expect(resumed, "no fault has hit a task")
    print(f"{right}, as in the calm run; {options.deaths} deaths of the pool, faults {dict(faults)}, loops resumed {dict(resumed)}")


if __name__ == "__main__":
    main()
