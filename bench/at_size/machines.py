"""Reads the files that digest.py made. Times are in milliseconds, unless a name says otherwise."""
import bisect
import itertools
import json
import lzma
from typing import Any, Iterable


def percentile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


class Curve:
    """A counter that was sampled now and then."""

    def __init__(self, columns: dict[str, list[int]], name: str) -> None:
        self.times = list(itertools.accumulate(columns.get("time", [])))
        self.values = list(itertools.accumulate(columns.get(name, [])))

    def at(self, time: float) -> float:
        after = bisect.bisect(self.times, time)
        if not self.values or after in (0, len(self.times)):
            return self.values[-1 if after else 0] if self.values else 0
        share = (time - self.times[after - 1]) / (self.times[after] - self.times[after - 1])
        return self.values[after - 1] + share * (self.values[after] - self.values[after - 1])

    def between(self, first: float, last: float) -> float:
        return self.at(last) - self.at(first)


class Part:
    """One machine's part in one run."""

    def __init__(self, name: str, machine: dict[str, Any], run: str) -> None:
        self.name, self.processor, self.cores = name, machine["processor"], machine["cores"]
        self.data = machine["runs"][run]
        self.offset = 0.0  # of its clock
        self.curves = {name: Curve(self.data["samples"], name) for name in self.data["samples"]}
        self.stolen = Curve(self.data["stolen"], "stolen")
        self.series = [list(itertools.accumulate(each)) for each in self.data["series"]]
        self.lines = [(1000 * float(time), kind, rest) for time, kind, *rest in map(str.split, self.data["events"] + self.data["marks"])]

    def times(self, kind: str, first: float = 0, last: float = float("inf")) -> list[float]:
        """Of an event or a mark, on the common clock."""
        return sorted(time - self.offset for time, each, _ in self.lines if each == kind and first <= time - self.offset < last)

    def used(self, name: str, first: float, last: float) -> float:
        return self.curves[name].between(first + self.offset, last + self.offset) if name in self.curves else 0

    def role(self) -> str:
        return "leader" if self.times("version") else "keeper" if self.times("keeper") else ""


def read_runs(paths: list[str]) -> dict[str, list[Part]]:
    runs: dict[str, list[Part]] = {}
    for number, path in enumerate(paths):
        with lzma.open(path, "rt") as file:
            machine = json.load(file)
        for run in machine["runs"]:
            runs.setdefault(run, []).append(Part(f"m{number}", machine, run))
    return runs
