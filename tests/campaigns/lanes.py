"""Runs a campaign's seeds side by side. Each lane is a process with namespaces and machines of its own, which it uses again for each seed."""
import argparse
import contextlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import traceback
from collections import Counter
from pathlib import Path
from typing import Callable

from harness import Network, enter_private_namespaces, skip_without_namespaces
from harness.network import feed

# It adds to the counts, and raises Failed at a violation.
Trial = Callable[[int, Network, Path, argparse.Namespace, Counter], None]
SEED_DIGITS = 20


def make_network(machines: int) -> Network:
    """All namespaces share one table of 1,024 learnt neighbours, which many lanes would fill. Permanent entries do not count."""
    network = Network(machines)
    link_addresses = {machine.address: f"02:00:00:00:00:{number:02x}" for number, machine in enumerate(network)}
    for machine in network:
        feed("ip -batch -", f"link set eth0 address {link_addresses[machine.address]}",
             *(f"neigh add {address} lladdr {link} dev eth0 nud permanent" for address, link in link_addresses.items()), prefix=machine.enter)
    return network


def run_lane(trial: Trial, machines: int, options: argparse.Namespace) -> None:
    enter_private_namespaces()
    subprocess.run(["mount", "-t", "tmpfs", "none", "/var/tmp"], check=True)
    network = make_network(machines)
    for seed in map(int, iter(lambda: os.read(0, SEED_DIGITS), b"")):  # the lanes share the file's position
        folder, counts, violation = Path(f"/run/seed-{seed}"), Counter(), None
        folder.mkdir()
        try:
            trial(options.seed if options.same_seed else seed, network, folder, options, counts)
        except Exception as error:
            violation = str(error) if isinstance(error, AssertionError) else traceback.format_exc()
            if options.keep:
                shutil.copytree(folder, options.keep / folder.name, dirs_exist_ok=True)
        os.write(1, json.dumps({"seed": seed, "counts": counts, "violation": violation and violation[:2000]}).encode() + b"\n")
        shutil.rmtree(folder, ignore_errors=True)
        with contextlib.suppress(ChildProcessError):  # this is the namespace's first process, so orphans come to it
            while os.waitpid(-1, os.WNOHANG)[0]:
                pass


def main(parser: argparse.ArgumentParser, trial: Trial, machines: int) -> None:
    parser.add_argument("--seed", type=int, default=1, help="the first seed")
    parser.add_argument("--count", type=int, default=1, help="how many seeds")
    parser.add_argument("--lanes", type=int, default=8, help="how many run at once")
    parser.add_argument("--same-seed", action="store_true", help="use the first seed every time, to find a race again")
    parser.add_argument("--keep", type=Path, help="a folder for the logs of each violation")
    parser.add_argument("--lane", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.lane:
        return run_lane(trial, machines, options)
    skip_without_namespaces()
    reader, writer = os.pipe()
    with tempfile.TemporaryFile("w+") as seeds:
        seeds.writelines(f"{seed:{SEED_DIGITS}}" for seed in range(options.seed, options.seed + options.count))
        seeds.seek(0)
        lanes = [subprocess.Popen([sys.executable, "-B", *sys.argv, "--lane"], stdin=seeds, stdout=writer)
                 for _ in range(min(options.lanes, options.count))]
    os.close(writer)
    totals = Counter(seeds=0, violations=0)
    for outcome in map(json.loads, open(reader)):
        totals.update(outcome["counts"], seeds=1, violations=bool(outcome["violation"]))
        if outcome["violation"]:
            print(f"VIOLATION with seed {outcome['seed']}: {outcome['violation']}", flush=True)
        if totals["seeds"] % max(10, options.count // 20) == 0:
            print(f"{totals['seeds']} seeds have run", flush=True)
    has_crashed = any([lane.wait() for lane in lanes])
    print(json.dumps(totals, sort_keys=True))
    sys.exit(has_crashed or totals["violations"] > 0 or totals["seeds"] != options.count)
