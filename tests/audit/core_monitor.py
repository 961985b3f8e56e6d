"""Notes which threads were ready to run and had no core, by the kernel's own count. That tells a starved job from a hung one.

usage: core_monitor.py FILE. It watches every process of its PID namespace until it is killed, and excuses nothing."""
import contextlib
import glob
import json
import os
import pathlib
import sys
import time
from typing import Iterator

INTERVAL, WORTH_NOTING = 0.5, 0.05


def threads() -> Iterator[tuple[str, tuple[float, float]]]:
    """Each one's folder, and the seconds for which it has run and has waited."""
    for folder in glob.glob("/proc/[0-9]*/task/*"):
        with contextlib.suppress(OSError, ValueError), open(f"{folder}/schedstat", "rb", buffering=0) as file:
            ran, waited, _ = map(int, file.read(100).split())
            yield folder, (ran / 1e9, waited / 1e9)


def watch(path: str) -> None:
    before: dict[str, tuple[float, float]] = {}
    with open(path, "a", buffering=1) as log:
        while True:
            now = dict(threads())
            for folder, (ran, waited) in now.items():
                had_run, had_waited = before.get(folder, (0, 0))
                with contextlib.suppress(OSError):
                    if waited > had_waited + WORTH_NOTING:
                        print(json.dumps({"at": time.time(), "thread": folder, "network": os.stat(f"{folder}/ns/net").st_ino,
                                          "ran": ran - had_run, "waited": waited - had_waited}), file=log)
            before = now
            time.sleep(INTERVAL)


def account(path: pathlib.Path, networks: set[int], since: float) -> str:
    """Of the thread that waited longest, in these network namespaces."""
    lines = [line for line in map(json.loads, path.read_text().split("\n")[:-1]) if line["at"] > since and line["network"] in networks]
    totals = [[sum(line[field] for line in lines if line["thread"] == thread) for field in ("waited", "ran")]
              for thread in {line["thread"] for line in lines}]
    return "one thread waited {:.2f} s for a core, and ran for {:.2f} s meanwhile".format(*max(totals, default=(0, 0)))


if __name__ == "__main__":
    watch(sys.argv[1])
