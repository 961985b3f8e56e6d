"""Puts the counts of a run of `campaign.py brief` into docs/promises.md, and prints a paragraph for the journal.

It lists what each failed part said. Whether that breaks a row is for a reader to decide, so no verdict is changed."""
import argparse
import collections
import json
import pathlib
import re

PAGE = pathlib.Path(__file__).resolve().parents[2] / "docs/promises.md"
CHECKED = "Arrival", "Once", "Scope", "Fence", "Release", "Progress", "Fencing"


def counts(seen: collections.Counter) -> dict[str, list[int]]:
    """By row: the numbers in its result, in order."""
    return {name: [seen[f"{name} checks"]] for name in CHECKED} | {
        "Answer": [sum(count for name, count in seen.items() if re.match(r"answer\b", name))],
        "Exact": [seen["compressible bytes"] // 10 ** 6], "Apart": [seen["tasks"]]}


def with_counts(page: str, name: str, numbers: list[int]) -> str:
    start, end = re.search(rf"^\| \*\*{name}\*\* .*\|([^|\n]*)\|$", page, re.M).span(1)
    *texts, last = re.split(r"\d+(?:,\d+)*", page[start:end])
    return page[:start] + "".join(f"{text}{number:,}" for text, number in zip(texts, numbers, strict=True)) + last + page[end:]


def complaints(log: pathlib.Path) -> list[str]:
    """The lines that are not a verdict's counts, a fault's time, or a scripted case that passed."""
    return [line for line in log.read_text().splitlines() if not re.match(r'\{"|[\d.]+ \S+$|\S+: \d+ checks$', line)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=pathlib.Path)
    folder = parser.parse_args().folder
    run = json.loads((folder / "summary.json").read_text())
    seen, page = collections.Counter(run["seen"]), re.sub(r"--seed \d+", f"--seed {run['seed']}", PAGE.read_text())
    for name, numbers in counts(seen).items():
        page = with_counts(page, name, numbers)
    PAGE.write_text(page)
    print(f"`campaign.py brief` ran once with `--seed {run['seed']}`. **Of {len(run['passed'])} parts, {sum(run['passed'].values())} passed.** "
          f"It dealt {sum(run['faults'].values()):,} faults, and checked {seen['puts']:,} puts,\n{seen['saves']:,} saves, "
          f"{seen['restores within the level']:,} restores within the level, {seen['exit statuses']:,} exit statuses and {seen['tasks']:,} tasks.")
    for name in (name for name, passed in run["passed"].items() if not passed):
        print(f"\n{name} FAILED:", *(line[:400] for line in complaints(folder / f"{name}.out")[:20]), sep="\n  ")


if __name__ == "__main__":
    main()
