#!/usr/bin/env python3
"""Accounts for the time of one run of `halyard-seismic --log-every N`, from the logs that timestamps.py kept on its machines.

    useful_steps.py [--calm-rate STEPS_A_SECOND] [--skip SECONDS] [--seconds SECONDS] [--series SECONDS] host-*.log

Useful steps are the steps by which the run advanced, divided by the time that it took. Each second is counted as one of:

    standing still   from the last line before a restore until the first one after it, less the steps in between
    repeated         steps that a restore undid
    saving           what the steps from a snapshot until it was saved took beyond the undisturbed steps on both sides
    useful           the rest

The machines' clocks must agree to within a few hundredths of a second.
"""
import argparse
import bisect
import collections
import math
import re
import statistics

Mark = collections.namedtuple("Mark", "time step saved")


class Stretch:
    """The steps from one restore to the next."""

    def __init__(self, restored):
        self.restored = restored  # the step at which it began
        self.marks = []

    def saves(self):
        """For each checkpoint, the indices of the last mark before its snapshot and of the first that knew it was saved."""
        steps = [mark.step for mark in self.marks]
        return [(max(bisect.bisect_right(steps, mark.saved) - 1, 0), index) for index, mark in enumerate(self.marks)
                if index > 0 and mark.saved != self.marks[index - 1].saved]

    def span(self, first, last):
        """Seconds and steps."""
        return self.marks[last].time - self.marks[first].time, self.marks[last].step - self.marks[first].step

    def account(self):
        """The undisturbed seconds and steps, and the cost and the duration of each checkpoint."""
        saves = self.saves()
        edges = [0, *(index for save in saves for index in save), len(self.marks) - 1]
        gaps = [self.span(first, max(first, last)) for first, last in zip(edges[::2], edges[1::2])]
        checkpoints = []
        for save, before, after in zip(saves, gaps, gaps[1:]):
            seconds, steps = self.span(*save)
            if before[1] + after[1] > 0:
                checkpoints.append((seconds - steps * (before[0] + after[0]) / (before[1] + after[1]), seconds))
        return sum(seconds for seconds, _ in gaps), sum(steps for _, steps in gaps), checkpoints


def read(paths):
    """Every line of every log, as its time and text, in the order of time."""
    lines = []
    for path in paths:
        with open(path, errors="replace") as log:
            lines += [(float(match[1]), match[2]) for line in log if (match := re.match(r"(\d+\.\d+) (.*)", line))]
    return sorted(lines, key=lambda line: line[0])


def split_at_restores(lines, skip=0, seconds=math.inf):
    stretches, began = [Stretch(0)], None
    for time, text in lines:
        if match := re.search(r"back at the checkpoint of step (\d+)|starting again", text):
            stretches.append(Stretch(int(match[1] or 0)))
        elif match := re.search(r"at step (\d+), saved step (\d+)", text):
            began = began or time
            if 0 <= time - began - skip <= seconds:
                stretches[-1].marks.append(Mark(time, int(match[1]), int(match[2])))
    return [stretch for stretch in stretches if len(stretch.marks) > 1]


def print_series(lines, marks, period):
    samples = [(time, *map(float, text.split()[2::2])) for time, text in lines if text.startswith("machine:")]
    print("  second  steps/s  KB sent for a step  busiest  most stolen")
    for number in range(int((marks[-1].time - marks[0].time) / period)):
        start = marks[0].time + number * period
        inside = [mark for mark in marks if start <= mark.time < start + period]
        steps = sum(max(after.step - before.step, 0) for before, after in zip(inside, inside[1:]))
        _, busy, stolen, sent = zip(*(sample for sample in samples if start <= sample[0] - 0.5 < start + period))
        print(f"{number * period:8g} {steps / period:8.1f} {sum(sent) / max(steps, 1) / 1e3:19.0f} {max(busy):8.2f} {max(stolen):12.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--calm-rate", type=float, help="of a run with no checkpoints and no failures")
    parser.add_argument("--skip", type=float, default=0, help="seconds to leave out at the start")
    parser.add_argument("--seconds", type=float, default=math.inf, help="how many to count after those")
    parser.add_argument("--series", type=float, help="also print the rate and the traffic in periods of so many seconds")
    parser.add_argument("logs", nargs="+")
    given = parser.parse_args()
    lines = read(given.logs)
    stretches = split_at_restores(lines, given.skip, given.seconds)
    first, last = stretches[0].marks[0], stretches[-1].marks[-1]
    if given.series:
        print_series(lines, [mark for stretch in stretches for mark in stretch.marks], given.series)

    lost, costs = collections.Counter(), []
    print("  second  undisturbed steps/s  checkpoints  each cost  and took  then stood still  and repeated")
    for stretch, following in zip(stretches, [*stretches[1:], None]):
        seconds, steps, checkpoints = stretch.account()
        rate, end = steps / seconds, stretch.marks[-1]
        cost, took = (statistics.mean(column) for column in zip(*checkpoints or [(0, 0)]))
        costs += [each for each, _ in checkpoints]
        lost["saving"] += cost * len(checkpoints)
        row = f"{stretch.marks[0].time - first.time:8.1f} {rate:20.1f} {len(checkpoints):12} {cost:8.3f} s {took:7.2f} s"
        if following:
            still = following.marks[0].time - end.time - (following.marks[0].step - following.restored) / rate
            repeated = end.step - following.restored
            lost.update({"standing still": still, "repeated": repeated / rate})
            row += f" {still:15.2f} s {max(repeated, 0):7} steps"
        print(row)

    seconds = last.time - first.time
    rate = (last.step - first.step) / seconds
    shares = ", ".join(f"{name} {100 * time / seconds:.1f}%" for name, time in lost.items())
    print(f"{rate:.1f} useful steps/s over {seconds:.0f} s: {shares}, useful {100 - 100 * sum(lost.values()) / seconds:.1f}%")
    if len(costs) > 1:
        print(f"a checkpoint cost {statistics.mean(costs):.3f} s, with a standard error of {statistics.stdev(costs) / len(costs) ** 0.5:.3f} s")
    if given.calm_rate:
        print(f"{100 * rate / given.calm_rate:.1f}% of the calm run's rate")
    print(*{text for _, text in lines if "checksum" in text})


if __name__ == "__main__":
    main()
