#!/usr/bin/python3
"""The model behind docs/capacity.md: fits it, checks it against other runs, and prints and draws what it asks for.

    step = size_factor * max(latency, (slowdown * ranks * compute + strips * strip_cost) / cores)

`ranks`, `cores` and `strips` are those of one machine, and `strips` counts only those that leave it. Times are in ms.
Needs python3-matplotlib.
"""
import json
import math
from collections import namedtuple
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt
import numpy

HERE = Path(__file__).resolve().parent
RUNS = [json.loads(line) for line in (HERE / "results/capacity.jsonl").read_text().splitlines()]
FLAT_OUT = [run for run in RUNS if run["system"] == "halo wave" and not run["rate"] and not run["loss"]]
STRIPS_LEAVING = {1: 6, 2: 10, 4: 16, 8: 24}  # by the ranks on a machine, when they form a block
STRIP_BITS, RATIO, COMPUTE, PERIOD = 8 * 65536, 2.9, 3, 5

Machines = namedtuple("Machines", "latency slowdown raw_cost compressed_cost size_factor")
Load = namedtuple("Load", "ranks strips compute compressed")


def load_of(run):
    ranks = run["ranks"] / run["hosts"]
    return Load(ranks, 6 * ranks * run["between_hosts_share"], run["compute_us"] / 1e3, run["compress"] != "off")


def work(machines, load):
    strip_cost = machines.compressed_cost if load.compressed else machines.raw_cost
    return machines.slowdown * load.ranks * load.compute + load.strips * strip_cost


def rate(machines, load, cores):
    return 1e3 / (machines.size_factor * max(machines.latency, work(machines, load) / cores))


def series(name):
    return [run for run in FLAT_OUT if run["series"] == name]


def fit_virtual_machines():
    """Least squares on the relative error, over sixteen one-core machines. The latency is their shortest step."""
    runs = series("one core")
    terms = [numpy.array([load.ranks * load.compute, load.strips * (not load.compressed), load.strips * load.compressed])
             * run["steps_per_s"] / 1e3 for run in runs for load in [load_of(run)]]
    costs = numpy.linalg.lstsq(terms, numpy.ones(len(runs)), rcond=None)[0]
    return Machines(1e3 / max(run["steps_per_s"] for run in runs), *costs, size_factor=1)


def with_network_cards():
    """Only the ranks' own processor time, which includes the kernel's TCP but not the virtual network."""
    def cost(compress):
        return median(run["cpu_us_per_step"] / 1e3 * load.ranks / load.strips for run in series("one core")
                      for load in [load_of(run)] if run["compress"] == compress and not load.compute)
    return Machines(0, 1, cost("off"), cost("on"), size_factor=1)


def cores_needed(machines, load):
    return max(load.ranks, math.ceil(machines.size_factor * work(machines, load) / PERIOD))


def draw(small, large):
    figure, (check, need) = plt.subplots(1, 2, figsize=(12, 4.6), layout="constrained")
    for name in dict.fromkeys(run["series"] for run in FLAT_OUT):
        pairs = [(rate(small, load_of(run), run["cores"]), run["steps_per_s"]) for run in series(name)]
        check.plot(*zip(*pairs), "o", label=name + " (fitted)" * (name == "one core"), alpha=0.8)
        errors = [measured / modelled - 1 for modelled, measured in pairs]
        print(f"{name}: {len(pairs)} runs, {min(errors):+.0%} to {max(errors):+.0%} from the model for sixteen")
    check.plot([20, 260], [20, 260], color="black", linewidth=0.7)
    check.set(title="Measured against the model for sixteen machines", xlabel="modelled steps/s", ylabel="measured steps/s")
    check.legend(fontsize=8)

    cores = range(1, 11)
    for (name, machines), colour in zip(large.items(), ("C3", "C0")):
        for compressed in True, False:
            load = Load(4, STRIPS_LEAVING[4], COMPUTE, compressed)
            # A rank's own work cannot be spread over several cores.
            limit = rate(machines, load, load.ranks) if machines.latency == 0 else math.inf
            need.plot(cores, [min(limit, rate(machines, load, each)) for each in cores], "-" if compressed else "--",
                      color=colour, label=f"{name}, {'compressed' if compressed else 'raw'}")
    need.axhline(1e3 / PERIOD, color="black", linewidth=0.7)
    need.set(title="Modelled: a large job, four ranks a machine, 3 ms of compute", xlabel="cores a machine",
             ylabel="steps/s", ylim=(0, None))
    need.legend(fontsize=8)
    figure.savefig(HERE.parent / "docs/capacity.png", dpi=80)


def main():
    small = fit_virtual_machines()
    size_factor = (median(run["steps_per_s"] for run in series("125 machines, as jobs of sixteen"))
                   / median(run["steps_per_s"] for run in series("125 machines")))
    large = {"our virtual machines": small._replace(size_factor=size_factor),
             "network cards": with_network_cards()._replace(size_factor=size_factor)}
    for name, machines in large.items():
        print(f"{name}:", *(f"{field} {value:.2f}" for field, value in machines._asdict().items()))
    draw(small, large)
    print("ranks a machine, then raw and compressed: Gbit/s;", *(f"cores with {name};" for name in large))
    for ranks, strips in STRIPS_LEAVING.items():
        gigabits = strips * STRIP_BITS / COMPUTE / 1e6
        print(ranks, f"{gigabits:.1f} {gigabits / RATIO:.1f}",
              *(cores_needed(machines, Load(ranks, strips, COMPUTE, compressed))
                for machines in large.values() for compressed in (False, True)))


main()
