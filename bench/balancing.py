#!/usr/bin/env python3
"""Times halyard-seismic with and without --balance, on hosts that are groups of this machine's cores.

    bench/balancing.py build/bin even declared measured hand=14,18 -- --size 192x240x240 --blocks 8x1x1 --sponge-cost 4 --steps 9000
    bench/balancing.py build/bin --cores 2 --ranks 4 --slow even measured -- --size 208x208x80 --steps 9000

`hand` tries those lengths for the two outer blocks along x, for 3 s each, and needs --blocks Nx1x1.
"""
import argparse
import os
import random
import re
import subprocess
import sys
import threading
import time
from pathlib import Path

Progress = list[tuple[float, int]]


def rate(progress: Progress, start: float, end: float) -> float:
    part = [each for each in progress if start <= each[0] <= end]
    return (part[-1][1] - part[0][1]) / (part[-1][0] - part[0][0]) if len(part) > 1 else 0


def disturb(options: argparse.Namespace, host: int, is_over: threading.Event) -> None:
    """A busy loop on each core, with a share of it that halves the ranks' speed: for good, or in spells."""
    draws = random.Random(host)
    loops = max(options.ranks // options.cores, 1)
    cores = [options.first + host * options.cores + core for core in range(options.cores)] * loops
    while options.slow or not is_over.wait(draws.expovariate(1 / (4 * options.spells))):
        busy = [subprocess.Popen(["taskset", "-c", str(core), "sh", "-c", "while :; do :; done"]) for core in cores]
        is_over.wait(None if options.slow else draws.expovariate(1 / options.spells))
        for process in busy:
            process.kill()
            process.wait()
        if is_over.is_set():
            return


def cut_by_hand(options: argparse.Namespace, outers: list[int], progress: Progress, environment: dict[str, str]) -> None:
    size = [int(cells) for cells in options.solver[options.solver.index("--size") + 1].split("x")]
    x, y, z = (cells + 48 for cells in size)
    inner = options.hosts * options.ranks - 2
    while not progress:
        time.sleep(0.1)
    for outer in outers:
        lengths = [outer, *((x - 2 * outer + block) // inner for block in range(inner)), outer]
        subprocess.run([options.bin / "halyard", "resize", "--cuts", f"{','.join(map(str, lengths))}x{y}x{z}"], env=environment,
                       stdout=subprocess.DEVNULL, check=True)
        began = time.monotonic() + 0.5
        time.sleep(3.5)
        print(f"  outer blocks of {outer}: {rate(progress, began, time.monotonic()):.1f} steps/s")


def run(options: argparse.Namespace, variant: str) -> None:
    environment = {**os.environ, "HALYARD_SECRET": os.urandom(16).hex()}
    command = [Path(__file__).parent / "hosts", *map(str, (options.first, options.hosts, options.cores, options.ranks)),
               options.bin / "halyard", "run", "--restarts", "3", *["--balance"] * (variant == "measured"), "--",
               options.bin / "halyard-seismic", "--log-every", "10", *["--cut-by-cost"] * (variant == "declared"), *options.solver]
    is_over, progress, checksum, began = threading.Event(), [], "no checksum", time.monotonic()
    disturbed = [options.hosts // 2] if options.slow else range(options.hosts) if options.spells else []
    helpers = [threading.Thread(target=disturb, args=(options, host, is_over)) for host in disturbed]
    if variant.startswith("hand="):
        outers = [int(length) for length in variant[5:].split(",")]
        helpers.append(threading.Thread(target=cut_by_hand, args=(options, outers, progress, environment), daemon=True))
    for helper in helpers:
        helper.start()
    try:
        with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as job:
            for line in job.stdout:
                if found := re.match(r"at step (\d+)", line):
                    progress.append((time.monotonic(), int(found[1])))
                elif line.startswith("checksum"):
                    checksum = line.strip()
                elif line.startswith("halyard"):
                    print(f"  {time.monotonic() - began:.1f} s: {line.split(': ', 1)[-1].split('; restarting')[0].strip()}")
    finally:
        is_over.set()
    took = time.monotonic() - began
    rates = " ".join(f"{rate(progress, began + at, began + at + options.period):.0f}" for at in range(0, int(took), options.period))
    print(f"{variant}: {took:.1f} s, {checksum}; steps/s in each {options.period} s: {rates}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bin", type=Path)
    parser.add_argument("variants", nargs="+")
    for name, default, meaning in (("first", 0, "core"), ("hosts", 8, None), ("cores", 1, "of each host"),
                                   ("ranks", 1, "of each host"), ("period", 5, "seconds for which each rate is given"),
                                   ("spells", 0, "every host is slow for a fifth of the time, in spells of about so many seconds")):
        parser.add_argument(f"--{name}", type=int, default=default, help=meaning)
    parser.add_argument("--slow", action="store_true", help="one host runs at half speed")
    dashes = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_intermixed_args(sys.argv[1:dashes], argparse.Namespace(solver=sys.argv[dashes + 1:]))
    for variant in options.variants:
        run(options, variant)


if __name__ == "__main__":
    main()
