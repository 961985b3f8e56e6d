#!/usr/bin/env python3
"""What a checkpoint costs halyard-seismic. Run the same command on every host, each with its own --host-index.

It runs each variant in turn, several times over, and host 0 prints a line for each run and then a table. A variant is
NAME=OPTIONS, for halyard-seismic. The first is the baseline, and should be --no-checkpoints. Words of the form
VARIABLE=VALUE among the options go into the environment. For example:

    checkpoints.py --hosts 16 --host-index I --rendezvous ADDRESS --model "--size 208x208x208 --steps 900 --time-from 100" \\
        none=--no-checkpoints "code=--checkpoint-every 100" "copy=--checkpoint-every 100 --checkpoint-copies 1"
"""
import argparse
import os
import re
import statistics
import subprocess


def run(given, port, options):
    """Returns the output, which is empty except on host 0."""
    settings = dict(word.split("=", 1) for word in options if re.match(r"[A-Z_]+=", word))
    command = ["halyard", "run", "-n", given.hosts * given.ranks_per_host, "--hosts", given.hosts, "--host-index",
               given.host_index, "--rendezvous", f"{given.rendezvous}:{port}", "--", "halyard-seismic",
               *given.model.split(), *(word for word in options if word.split("=")[0] not in settings)]
    return subprocess.run(list(map(str, command)), env=os.environ | settings, text=True, stdout=subprocess.PIPE,
                          stdin=subprocess.DEVNULL, check=True).stdout


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--hosts", type=int, required=True)
    parser.add_argument("--host-index", type=int, required=True)
    parser.add_argument("--rendezvous", required=True, help="host 0's address")
    parser.add_argument("--first-port", type=int, default=7100, help="each run takes the next")
    parser.add_argument("--ranks-per-host", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--model", required=True, help="options for every run, with --steps and --time-from")
    parser.add_argument("variants", nargs="+")
    given = parser.parse_args()
    variants = dict(variant.split("=", 1) for variant in given.variants)

    rates, checksums = {name: [] for name in variants}, set()
    for number, name in enumerate(list(variants) * given.repeats):
        output = run(given, given.first_port + number, variants[name].split())
        if given.host_index == 0:
            rates[name].append(float(re.search(r"([\d.]+) steps/s", output)[1]))
            checksums.add(output.split()[-1])
            print(name, rates[name][-1], *re.findall(r"\d+ checkpoints; .*", output), flush=True)
    if given.host_index != 0:
        return
    assert len(checksums) == 1, f"the runs' checksums differ: {checksums}"
    baseline = statistics.median(next(iter(rates.values())))
    for name, found in rates.items():
        every = re.search(r"--checkpoint-every (\d+)", variants[name])
        lost = 1 / statistics.median(found) - 1 / baseline
        print(f"{name:12} {found} steps/s, {100 * (1 - statistics.median(found) / baseline):.1f}% slower"
              + (f", {1e3 * lost * int(every[1]):.0f} ms for each checkpoint" if every else ""))


if __name__ == "__main__":
    main()
