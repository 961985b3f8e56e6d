#!/usr/bin/env python3
"""A model of lock-step on hosts that stall, for comparing ways to give it slack. journal/lock-step.md has the results.

A host is one processor, which its runnable programs share. Other tenants take it away at random, for a random time. The
hosts form a cube, and a message takes a fixed time. All times are in milliseconds.
"""
import argparse
import itertools
import multiprocessing
import os
from typing import NamedTuple

import numpy as np

TICK = 0.1


class Phase(NamedTuple):
    """Part of a program's cycle. It first waits for the neighbours' messages on one channel, and at its end sends on one."""
    work: float
    waits: int | None = None
    sends: int | None = None


class Design(NamedTuple):
    programs: list[list[Phase]]  # of each host
    steps: int = 1  # in one cycle of one program
    axes: int = 1  # along which a neighbour may differ: with 1 there are 6 neighbours, and with 2 there are 18


def designs(exchange: float, kernel: float) -> dict[str, Design]:
    step = exchange + kernel
    inner, outer = 0.5 * kernel, 1.0 * kernel  # a block that is computed in parts costs half as much again
    return {
        "exchange alone": Design([[Phase(exchange, 0, 0)]]),
        "one sweep": Design([[Phase(step, 0, 0)]]),
        "interior during the exchange": Design([[Phase(inner), Phase(outer + exchange, 0, 0)]]),
        # Ghost cells of twice the width add a quarter to the bytes, and 38% to the cells of each step that computes them.
        "two steps an exchange": Design([[Phase(2.5 * exchange + 2.38 * kernel, 0, 0)]], steps=2, axes=2),
        "the same, if bytes were free": Design([[Phase(exchange + 2.38 * kernel, 0, 0)]], steps=2, axes=2),
        "ghosts a step early": Design([[Phase(2.5 * exchange + 1.38 * kernel, k, k) for k in (0, 1)]], steps=2, axes=2),
        "the same, for no more bytes": Design([[Phase(exchange + 1.38 * kernel, k, k) for k in (0, 1)]], steps=2, axes=2),
        "two shots in turn on a rank": Design([[Phase(step, k, k) for k in (0, 1)]], steps=2),
        "two shots on ranks of their own": Design([[Phase(step, k, k)] for k in (0, 1)]),
        "four shots on ranks of their own": Design([[Phase(step, k, k)] for k in range(4)]),
    }


def neighbours(side: int, axes: int) -> np.ndarray:
    """By direction and host. A step beyond the cube stops at its surface."""
    places = np.indices((side,) * 3).reshape(3, -1)
    steps = [step for step in itertools.product((-1, 0, 1), repeat=3) if 0 < np.count_nonzero(step) <= axes]
    return np.array([np.ravel_multi_index(places + np.array(step)[:, None], (side,) * 3, mode="clip") for step in steps])


def simulate(design: Design, side: int, seed: int, options: argparse.Namespace) -> tuple[float, float]:
    """Returns the steps a second, summed over the shots, and the 99th percentile of a cycle's time."""
    random, hosts = np.random.default_rng(seed), np.arange(side ** 3)
    near = neighbours(side, design.axes)
    stolen = random.uniform(0, 2 * options.stolen, hosts.size)
    stalled = random.random(hosts.size) < stolen
    phases = [phase for program in design.programs for phase in program]
    length, no_channel = len(design.programs[0]), len(phases)
    work, waits, sends = (np.array([no_channel if value is None else value for value in column]) for column in zip(*phases))
    first = np.arange(len(design.programs))[:, None] * length
    done = np.zeros((len(design.programs), hosts.size), int)  # phases
    spent, began = np.zeros(done.shape), np.zeros(done.shape)
    sent = np.zeros((no_channel + 1, hosts.size), np.int32)
    in_flight = [sent.copy()] * max(1, round(options.latency / TICK))
    cycles: list[float] = []
    warm_up = options.duration / 3
    for now in np.arange(0, options.duration, TICK):
        stalled ^= random.random(hosts.size) < TICK / options.stall * np.where(stalled, 1, stolen / (1 - stolen))
        arrived = in_flight.pop(0).take(near, axis=1).min(axis=1)
        phase = first + done % length
        runs = ~stalled & ((waits[phase] == no_channel) | (arrived[waits[phase], hosts] >= done // length))
        spent += runs * TICK / np.maximum(runs.sum(axis=0), 1)
        ends = runs & (spent >= work[phase])
        spent -= ends * work[phase]
        sent[sends[phase[ends]], ends.nonzero()[1]] += 1
        in_flight.append(sent.copy())
        done += ends
        ends &= done % length == 0
        if now >= warm_up:
            cycles.extend(now - began[ends])
        began[ends] = now
    return 1e3 * design.steps * len(cycles) / hosts.size / (options.duration - warm_up), float(np.percentile(cycles, 99))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("--exchange", type=float, default=2.5, help="a host's work for one exchange")
    parser.add_argument("--kernel", type=float, default=2.5, help="its work for one step of the stencil")
    parser.add_argument("--latency", type=float, default=1, help="of a message")
    parser.add_argument("--stall", type=float, default=2.5, help="the mean length of a stall")
    parser.add_argument("--stolen", type=float, default=0.15, help="the share of its time that the mean host is stalled")
    parser.add_argument("--duration", type=float, default=2400, help="of a run")
    parser.add_argument("--sides", type=int, nargs="+", default=[3, 6, 10], help="of the cubes of hosts")
    parser.add_argument("--seeds", type=int, default=2, help="runs of each case")
    options = parser.parse_args()
    cases = designs(options.exchange, options.kernel)
    print(f"{'steps/s (p99 of a cycle) on hosts':34}" + "".join(f"{side ** 3:>15}" for side in options.sides))
    with multiprocessing.Pool(len(os.sched_getaffinity(0))) as pool:
        runs = itertools.product(cases.values(), options.sides, range(options.seeds), [options])
        results = np.reshape(pool.starmap(simulate, runs, 1), (len(cases), len(options.sides), options.seeds, 2))
    for name, row in zip(cases, results):
        print(f"{name:34}" + "".join(f"{min(rates):.0f}-{max(rates):.0f} ({np.median(tails):.0f})".rjust(15)
                                     for rates, tails in row.transpose(0, 2, 1)))


if __name__ == "__main__":
    main()
