#!/usr/bin/env python3
"""Runs the whole fault campaign, several jobs at a time, and prints its counts as Markdown. It needs root."""

import argparse
import json
import os
import subprocess
import sys
import threading
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True

from run import DEFAULT_HALYARD

IMPAIRED = "drop=0.001,dup=0.001,jitter=2ms,reset=0.0001"

# Each part lists its runs, with about how many cores each keeps busy.
PARTS = {
    "faults": [
        *[(0.5, "one-host --seconds 200")] * 2,
        *[(0.5, "one-host --seconds 200 --paths tcp --groups 1")] * 2,
        *[(0.5, f"one-host --seconds 200 --impair {IMPAIRED}")] * 2,
        *[(0.5, "own-faults --seconds 200")] * 2,
        *[(0.5, "own-faults --seconds 200 --groups 1")] * 2,
        *[(0.7, "hosts --rounds 4")] * 5,
        *[(0.7, "hosts --rounds 4 --groups 2")] * 2,
        *[(0.7, f"hosts --rounds 4 --impair {IMPAIRED}")] * 2,
        (3, "hosts --ranks 64 --rate 10"),
        (3, "hosts --rate 0"),
        *[(0.7, "even-split --rounds 13")] * 2,
        *[(1, f"cut-pair --rounds 25 --cut {cut}") for cut in ("all", "data", "large --full 0")],
    ],
    "spares": [
        *[(1, "spares --rounds 3")] * 4,
        *[(1, "spares --rounds 3 --groups 2")] * 2,
        *[(1, "spares --rounds 3 --every 2 --rate 10")] * 2,  # most of the state is then unchanged at each save
        (1, "spares --rounds 3 --loss 0.01"),
        (1, "spares --rounds 3 --impair history=0.01"),
        (1, "spares --rounds 3 --hosts 5 --ranks 5 --state 4MiB"),
        (1, "spares --rounds 12 --kinds lost-in-rebuild,lost-in-restore --state 16MiB --megabits 200"),
        (0.5, "one-host --load stencil --seconds 200 --paths tcp --rate 100"),
        (0.5, "power-loss --rounds 40"),
        *[(0.5, f"groups-apart --harm {harm} --seconds 25") for harm in ("lost", "paused", "cut", "unrelated")],
    ],
    "calm": [
        (4, "calm --cause busy-cores --seconds 90"),
        (2, "calm --cause loss --seconds 120"),
        (2, "calm --cause saturated-link --seconds 90"),
        (2, "calm --cause full-queue --seconds 90"),
        (2, "calm --cause dead-path --seconds 90"),
        (2, "calm --cause compute-60s --seconds 125"),
        (2, "calm --cause pause-1.5s --seconds 60"),
        (2, "calm --cause host-pause-1.5s --seconds 60"),
    ],
    "data": [
        (10, f"one-host --ranks 64 --faults none --rate 0 --seconds 3600 --puts 100000000 --impair {IMPAIRED}"),
        (5, "one-host --ranks 64 --faults none --rate 0 --seconds 30 --impair drop=0.1,dup=0.001,jitter=2ms,reset=0.0001"),
        (5, "lossy"),
    ],
    "black-hole": [(10, "black-hole")] * 3,
    "stranger": [(2, "stranger --crowd 4000")],
    "large": [(10, "hosts --hosts 216 --ranks 216 --rate 5 --bytes 256K")],
}


class Cores:
    """Lets runs start while their needs fit the budget, and a run that needs more when it is alone."""

    def __init__(self, budget):
        self._budget = budget
        self._used = []
        self._changed = threading.Condition()

    def take(self, need):
        with self._changed:
            self._changed.wait_for(lambda: not self._used or sum(self._used) + need <= self._budget)
            self._used.append(need)

    def give_back(self, need):
        with self._changed:
            self._used.remove(need)
            self._changed.notify_all()


def run_one(halyard, arguments):
    """Returns the report, or None if the run failed."""
    command = [sys.executable, Path(__file__).with_name("run.py"), "--halyard", halyard, *arguments.split()]
    run = subprocess.run(command, capture_output=True, text=True)
    if run.returncode != 0:
        print(f"FAILED  run.py {arguments}\n{run.stdout}{run.stderr}", file=sys.stderr)
        return None
    print(f"passed  run.py {arguments}", file=sys.stderr)
    return json.loads(run.stdout.splitlines()[-1])


def print_faults(reports):
    by_kind = defaultdict(list)
    for report in reports:
        for answer in report.get("answers", []):
            by_kind[answer["fault"]].append(answer)
    print("| Fault | Count | Slowest answer, s | Running again by, s |\n|---|--:|--:|--:|")
    for kind, answers in sorted(by_kind.items()):
        slowest = max((answer["slowest_s"] for answer in answers if answer["answered"]), default="")
        again = max((answer["running_again_s"] for answer in answers if answer["running_again_s"]), default="")
        print(f"| {kind} | {len(answers)} | {slowest} | {again} |")
    print(f"| all | {sum(map(len, by_kind.values()))} | | |\n")


def print_coverage(reports):
    """What the runs with checkpoints put to the test."""
    phases = Counter(answer["phase"] for report in reports for answer in report.get("answers", []) if answer.get("phase"))
    if not phases:
        return
    print("| With checkpoints | Count |\n|---|--:|")
    for phase, count in sorted(phases.items()):
        print(f"| faults in {phase} | {count} |")
    for key in "steps", "restores_that_had_to_succeed", "clean_drains", "apart_checks":
        print(f"| {key.replace('_', ' ')} | {sum(report.get(key, 0) for report in reports):,} |")
    print()


def print_runs(results):
    print("| Run | Result | Puts | Also |\n|---|---|--:|---|")
    for arguments, report in results:
        shown = report or {}
        also = ", ".join(f"{key} {shown[key]:,}" for key in ("faults", "strips", "resets", "max_us") if shown.get(key))
        print(f"| `{arguments}` | {'passed' if report else 'FAILED'} | {shown.get('puts', 0):,} | {also} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--halyard", type=Path, default=DEFAULT_HALYARD, help="the command to test")
    parser.add_argument("--cores", type=int, default=10, help="how many to use")
    parser.add_argument("--seed", type=int, default=1, help="of each part's first run; the others count on from it")
    parser.add_argument("--parts", nargs="+", choices=PARTS, default=list(PARTS))
    options = parser.parse_args()

    runs = [(need, f"{arguments} --seed {options.seed + index}")
            for part in options.parts for index, (need, arguments) in enumerate(PARTS[part])]
    # Waits spin on whatever cores they can get, so the budget is enforced too.
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-options.cores:])
    cores = Cores(options.cores)
    with ThreadPoolExecutor(len(runs)) as pool:
        futures = []
        for need, arguments in runs:
            cores.take(need)
            futures.append(pool.submit(run_one, options.halyard, arguments))
            futures[-1].add_done_callback(lambda _, need=need: cores.give_back(need))
    results = [(arguments, future.result()) for (_, arguments), future in zip(runs, futures)]

    print_faults([report for _, report in results if report])
    print_coverage([report for _, report in results if report])
    print_runs(results)
    sys.exit(0 if all(report for _, report in results) else 1)


if __name__ == "__main__":
    main()
