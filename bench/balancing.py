#!/usr/bin/env python3
"""Times halyard-seismic with and without --balance, on hosts that are groups of this machine's cores.

    bench/balancing.py build/bin even declared measured -- --size 592x64x64 --blocks 8x1x1 --sponge-cost 4 --steps 20000
    bench/balancing.py build/bin --turns 14,18,22 --seconds 90 measured -- --size 592x64x64 --blocks 8x1x1 --sponge-cost 4
    bench/balancing.py build/bin --cores 2 --ranks 4 --slow --turns even --after 60 --seconds 90 measured -- --size 336x336x144

A machine's speed drifts by more than the best cuts differ. So with --turns, the blocks that the job has --after so many
seconds take turns with others, in the same job.
"""
import argparse
import itertools
import os
import random
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

Progress = list[tuple[float, int]]
SPONGE = 24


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


def by_hand(options: argparse.Namespace, outer: str) -> list[str]:
    """The options of `halyard resize` for even blocks, or for outer ones of that length on each axis that has over two."""
    shares = ["--shares", ",".join([str(options.ranks)] * options.hosts)]
    if outer == "even":
        return shares
    size, blocks = ([int(each) for each in options.solver[options.solver.index(name) + 1].split("x")] for name in ("--size", "--blocks"))
    axes = []
    for cells, count in zip(size, blocks):
        ends = [int(outer)] * (count > 2)
        inner, rest = count - 2 * len(ends), cells + 2 * SPONGE - 2 * sum(ends)
        axes.append(",".join(map(str, [*ends, *((rest + block) // inner for block in range(inner)), *ends])))
    return [*shares, "--cuts", "x".join(axes)]


def take_turns(options: argparse.Namespace, events: Path, progress: Progress, environment: dict[str, str], end: float) -> None:
    chosen = re.findall(r"balancing (--shares .*)", events.read_text())
    shapes = {name: by_hand(options, name) for name in options.turns.split(",")}
    shapes["found"] = chosen[-1].split() if chosen else by_hand(options, "even")
    rates: dict[str, list[float]] = {name: [] for name in shapes}
    for name in itertools.cycle(shapes):
        if time.monotonic() > end and name == next(iter(shapes)):
            break
        subprocess.run([options.bin / "halyard", "resize", *shapes[name]], env=environment, stdout=subprocess.DEVNULL, check=True)
        time.sleep(2.5)
        rates[name].append(rate(progress, time.monotonic() - 2, time.monotonic()))
    print("  found", *shapes["found"])
    for name, seen in rates.items():
        print(f"  {name}: {statistics.mean(seen):.1f} steps/s, from", *(f"{each:.0f}" for each in seen))


def run(options: argparse.Namespace, variant: str, events: Path) -> None:
    environment = {**os.environ, "HALYARD_SECRET": os.urandom(16).hex()}
    command = [Path(__file__).parent / "hosts", *map(str, (options.first, options.hosts, options.cores, options.ranks)),
               options.bin / "halyard", "run", "--restarts", "3", "--event-log", events, *["--balance"] * (variant == "measured"), "--",
               options.bin / "halyard-seismic", "--log-every", "5", *["--cut-by-cost"] * (variant == "declared"),
               *["--steps", "1000000", "--receivers", events.with_name("receiver")] * (options.seconds > 0), *options.solver]
    is_over, is_taking_turns, progress, checksum, began = threading.Event(), threading.Event(), [], "no checksum", time.monotonic()

    def end_in_time() -> None:
        is_over.wait(options.after if options.turns else options.seconds)
        is_taking_turns.set()
        try:
            if options.turns:
                take_turns(options, events, progress, environment, began + options.seconds)
        finally:
            os.killpg(job.pid, signal.SIGINT)

    disturbed = [options.hosts // 2] if options.slow else range(options.hosts) if options.spells else []
    helpers = [threading.Thread(target=disturb, args=(options, host, is_over)) for host in disturbed]
    helpers += [threading.Thread(target=end_in_time)] * (options.seconds > 0)
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, process_group=0) as job:
        try:
            for helper in helpers:
                helper.start()
            for line in job.stdout:
                if found := re.match(r"at step (\d+)", line):
                    progress.append((time.monotonic(), int(found[1])))
                elif line.startswith("checksum"):
                    checksum = line.strip()
                elif line.startswith("halyard") and not is_taking_turns.is_set() and "now has" not in line:
                    print(f"  {time.monotonic() - began:.1f} s: {line.split(': ', 1)[-1].split('; restarting')[0].strip()}")
        except BaseException:
            os.killpg(job.pid, signal.SIGINT)
            raise
        finally:
            is_over.set()
    took = options.after if options.turns else time.monotonic() - began
    rates = " ".join(f"{rate(progress, began + at, began + at + options.period):.0f}" for at in range(0, int(took), options.period))
    print(f"{variant}: {took:.1f} s, {checksum}; steps/s in each {options.period} s: {rates}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("bin", type=Path)
    parser.add_argument("variants", nargs="+", choices=["even", "declared", "measured"])
    for name, default, meaning in (("first", 0, "core"), ("hosts", 8, None), ("cores", 1, "of each host"),
                                   ("ranks", 1, "of each host"), ("period", 5, "seconds for which each rate is given"),
                                   ("seconds", 0, "end the job after this time, in place of its --steps"),
                                   ("after", 30, "seconds until the turns begin"),
                                   ("spells", 0, "every host is slow for a fifth of the time, in spells of about so many seconds")):
        parser.add_argument(f"--{name}", type=int, default=default, help=meaning)
    parser.add_argument("--slow", action="store_true", help="one host runs at half speed")
    parser.add_argument("--turns", help="a list of lengths for the outer blocks, which need --blocks, or 'even'; it needs --seconds")
    dashes = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    options = parser.parse_intermixed_args(sys.argv[1:dashes], argparse.Namespace(solver=sys.argv[dashes + 1:]))
    sys.stdout.reconfigure(line_buffering=True)
    for variant in options.variants:
        with tempfile.TemporaryDirectory() as folder:
            (Path(folder) / "receiver").write_text("0 0 0\n")  # a million steps of the usual ones would outweigh the grid
            run(options, variant, Path(folder) / "events")


if __name__ == "__main__":
    main()
