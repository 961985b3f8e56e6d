#!/usr/bin/env python3
"""Reduces the folders that record.py filled on this machine to one small file. It needs only Python's own library.

    digest.py OUTPUT.json.xz [--perf PERF] FOLDER[:FIRST:COUNT]...

For the COUNT exchanges from FIRST on, it keeps every rank's marks, which critical_path.py follows.
"""
import argparse
import collections
import json
import lzma
import math
import os
import re
import struct
import subprocess
from pathlib import Path
from typing import Any, Iterable

# StepMark, in journal/trials/stage-marks.patch: wall, processor and queued nanoseconds at each of four points, and then the rest.
STEP = struct.Struct("=14q10i")
BEGAN, PACKED, WAITING, ARRIVED, SENT, SIGNALLED, RANK, OBJECT, NUMBER, LAST_SENDER, NEIGHBOURS = 0, 3, 6, 9, 12, 13, 14, 15, 16, 17, 18
TICK = 100_000  # nanoseconds, in a window
BINS_IN_E = 50  # of the histogram of steps
MOST_LINES = 3000
Step = tuple[int, ...]


def lines_of(path: Path) -> list[str]:
    return path.read_text(errors="replace").splitlines() if path.exists() else []


def differences(values: Iterable[int]) -> list[int]:
    """They compress better."""
    listed = list(values)
    return [after - before for before, after in zip([0, *listed], listed)]


def read_steps(path: Path) -> list[Step]:
    steps: list[Step] = []
    with open(path, "rb") as file:
        while (block := file.read(1000 * STEP.size)) and any(block[:8]):
            steps += (step for step in STEP.iter_unpack(block) if step[ARRIVED])
    return steps


def stages(step: Step, following: Step) -> list[int]:
    """The three clocks' advances while it packs, sends and computes, waits, and unpacks and computes."""
    points = step[:SENT] + following[:3]
    return [after - before for before, after in zip(points, points[3:])]


def window(steps: list[Step]) -> dict[str, Any]:
    neighbours = [rank for rank in steps[0][NEIGHBOURS:] if rank >= 0]
    ticks = [tuple(value // TICK for value in step[:RANK]) for step in steps]
    return {"rank": steps[0][RANK], "neighbours": neighbours, "began": ticks[0][BEGAN],
            "stages": list(zip(*map(stages, ticks, ticks[1:]))),
            "sent": [step[SENT] - step[PACKED] for step in ticks[:-1]],
            "signalled": [min(step[ARRIVED] - step[SIGNALLED], step[ARRIVED] - step[WAITING] + 1) for step in ticks[:-1]],
            "last": [neighbours.index(step[LAST_SENDER]) if step[LAST_SENDER] in neighbours else -1 for step in steps[:-1]]}


def totals(processes: list[list[Step]], first: int) -> dict[str, Any]:
    """For each halo object, the sums of the stages in microseconds, and a histogram of a rank's time for a step."""
    result: dict[str, Any] = collections.defaultdict(lambda: {"steps": 0, "stages": [0] * 12, "bins": collections.Counter()})
    for steps in processes:
        for step, following in zip(steps, steps[1:]):
            if step[OBJECT] == following[OBJECT] and step[NUMBER] >= first:
                entry = result[str(step[OBJECT])]
                entry["steps"] += 1
                entry["stages"] = [total + each // 1000 for total, each in zip(entry["stages"], stages(step, following))]
                entry["bins"][round(BINS_IN_E * math.log(max(following[BEGAN] - step[BEGAN], 1000) / 1000))] += 1
    return result


def series(processes: list[list[Step]]) -> list[list[int]]:
    """For each incarnation, the millisecond at which the machine's last rank had the strips of each exchange."""
    incarnations: list[list[list[Step]]] = []
    for steps in sorted(processes, key=lambda steps: steps[0][BEGAN]):
        if not incarnations or any(other[0][RANK] == steps[0][RANK] for other in incarnations[-1]):
            incarnations.append([])
        incarnations[-1].append(steps)
    return [differences(max(step[ARRIVED] for step in same) // 10**6 for same in zip(*ranks)) for ranks in incarnations]


def last_of_each(lines: list[str], key_words: slice) -> list[str]:
    """Of the like lines that a machine's ranks wrote at about one time, the last."""
    kept: list[str] = []
    latest: dict[tuple[str, ...], float] = {}
    for words in sorted((line.split() for line in lines if re.match(r"\d+\.\d+ \w", line)), reverse=True):
        key = (words[1], *words[key_words])
        if latest.get(key, math.inf) - float(words[0]) > 2:
            latest[key] = float(words[0])
            kept.append(" ".join([words[0][:words[0].index(".") + 4], *words[1:]]))
    return kept[::-1]


def events(folder: Path) -> list[str]:
    of_ranks = re.compile(r"\S+ (joined|interrupted|restored|stepping|verdict) ")
    lines = lines_of(folder / "events")
    return sorted(last_of_each([line for line in lines if of_ranks.match(line)], slice(0))
                  + [line[:300] for line in lines if not of_ranks.match(line)])[:MOST_LINES]


def output(folder: Path) -> dict[str, Any]:
    """A step that was repeated has its later share."""
    shares: dict[str, dict[str, int]] = collections.defaultdict(dict)
    lines = []
    for line in lines_of(folder / "output"):
        if match := re.search(r"share (\w{16}) of rank (\d+) at step (\d+)", line):
            shares[match[3]][match[2]] = int(match[1], 16)
        else:
            lines.append(line)
    return {"output": lines[:MOST_LINES],
            "shares": {step: [min(map(int, each)), len(each), sum(each.values()) % 2**64] for step, each in shares.items()}}


def samples(folder: Path, span: tuple[float, float]) -> dict[str, Any]:
    rows = [json.loads(line) for line in lines_of(folder / "samples")]
    full = [row for row in rows if "idle" in row]
    near = [row for row in rows if span[0] - 0.5 <= row["time"] / 1000 <= span[1] + 0.5]
    return {"samples": {name: differences(row.get(name, 0) for row in full) for name in (full[-1] if full else ())},
            "stolen": {name: differences(row[name] for row in near) for name in ("time", "stolen")}}


def profile(perf: str, folder: Path, span: tuple[float, float]) -> list[tuple[str, int]]:
    """The samples within the span, by thread, file and function. A rare function's are counted under its file."""
    clock = float((folder / "clock").read_text())
    text = subprocess.run([perf, "script", "-i", folder / "profile", "-F", "comm,pid,time,ip,sym,dso"], capture_output=True,
                          text=True, errors="replace").stdout
    counts: collections.Counter = collections.Counter()
    for match in re.finditer(r"^\s*(.+?) +(\d+) +(\d+\.\d+): +\w+ (.*) \((.*)\)$", text, re.MULTILINE):
        if span[0] <= float(match[3]) + clock <= span[1]:
            thread = "rank " * (folder / f"steps-{match[2]}").exists() + match[1]
            counts[f"{thread}|{os.path.basename(match[5])}|{match[4][:70]}"] += 1
    kept = collections.Counter(dict(counts.most_common(150)))
    for name, count in counts.most_common()[150:]:
        kept[name.rpartition("|")[0] + "|"] += count
    return kept.most_common()


def digest(folder: Path, first: int, count: int, perf: str) -> dict[str, Any]:
    processes = [steps for path in folder.glob("steps-*") if (steps := read_steps(path))]
    windows = [steps[first:first + count + 1] for steps in processes if count and len(steps) > first + 1]
    span = (min(steps[0][BEGAN] for steps in windows) / 1e9, max(steps[-1][BEGAN] for steps in windows) / 1e9) if windows else (0, 0)
    end = float(*lines_of(folder / "end"))
    result = {"end": end, "events": events(folder), "marks": last_of_each(lines_of(folder / "marks"), slice(2, 3)),
              "windows": [window(steps) for steps in windows], "totals": totals(processes, first), "first": first,
              "series": series(processes), **output(folder), **samples(folder, span)}
    if perf and processes and (folder / "profile").exists():
        began = min(steps[min(first, len(steps) - 1)][BEGAN] for steps in processes) / 1e9
        result["profile"] = profile(perf, folder, (began, max(steps[-1][BEGAN] for steps in processes) / 1e9))
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("output")
    parser.add_argument("--perf", default="", help="that made the profiles")
    parser.add_argument("folders", nargs="+")
    given = parser.parse_intermixed_args()
    model = re.findall(r"(?:model name|cpu family|model)\s*: (.*)", Path("/proc/cpuinfo").read_text())[:3]
    runs = {}
    for folder, first, count, *_ in ((*text.split(":"), 0, 0) for text in given.folders):
        if os.path.isdir(folder):
            runs[os.path.basename(folder)] = digest(Path(folder), int(first), int(count), given.perf)
    with lzma.open(given.output, "wt", filters=[{"id": lzma.FILTER_LZMA2, "preset": 6, "lc": 4, "pb": 0}]) as file:
        json.dump({"processor": " ".join(model), "cores": os.cpu_count(), "runs": runs}, file, separators=(",", ":"))


if __name__ == "__main__":
    main()
