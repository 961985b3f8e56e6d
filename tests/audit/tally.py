"""Prints the counts of a run of `campaign.py brief`, and a paragraph for the journal.

It lists what each failed part said. Whether that breaks a promise is for a reader to decide."""
import argparse
import collections
import json
import pathlib
import re

CHECKED = "Arrival", "Once", "Scope", "Fence", "Release", "Progress", "Fencing"


def counts(seen: collections.Counter) -> dict[str, int]:
    return {f"{name} checks": seen[f"{name} checks"] for name in CHECKED} | {
        "answers timed": sum(count for name, count in seen.items() if re.match(r"answer\b", name)),
        "MB compressed": seen["compressible bytes"] // 10 ** 6}


def complaints(log: pathlib.Path) -> list[str]:
    """The lines that are not a verdict's counts, a fault's time, or a scripted case that passed."""
    return [line for line in log.read_text().splitlines() if not re.match(r'\{"|[\d.]+ \S+$|\S+: \d+ checks$', line)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path)
    folder = parser.parse_args().folder
    run = json.loads((folder / "summary.json").read_text())
    seen = collections.Counter(run["seen"])
    print(", ".join(f"{count:,} {name}" for name, count in counts(seen).items()))
    print(f"`campaign.py brief` ran once with `--seed {run['seed']}`. **Of {len(run['passed'])} parts, {sum(run['passed'].values())} passed.** "
          f"It dealt {sum(run['faults'].values()):,} faults, and checked {seen['puts']:,} puts,\n{seen['saves']:,} saves, "
          f"{seen['restores within the level']:,} restores within the level, {seen['exit statuses']:,} exit statuses and {seen['tasks']:,} tasks.")
    for name in (name for name, passed in run["passed"].items() if not passed):
        print(f"\n{name} FAILED:", *(line[:400] for line in complaints(folder / f"{name}.out")[:20]), sep="\n  ")


if __name__ == "__main__":
    main()
