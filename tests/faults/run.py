#!/usr/bin/env python3
"""Runs one scenario of the fault tests, and ends on its report as one line of JSON. See tests/README.md."""

import argparse
import inspect
import json
import os
import random
import shutil
import sys
import tempfile
from dataclasses import dataclass
from pathlib import Path

sys.dont_write_bytecode = True

from harness import Failed, enter_private_namespaces
from scenarios import SCENARIOS

DEFAULT_HALYARD = Path(__file__).resolve().parents[2] / "build/bin/halyard"
MEMORY = Path("/dev/shm")
ROOM_FOR_RECORDS = 4 << 30


@dataclass
class Setting:
    halyard: Path
    seed: int
    rng: random.Random
    folder: Path  # for logs and checkpoints; kept if the scenario fails
    records: Path  # of `halyard check`; moved into the folder at the end
    relays: bool


def place_for_records(folder):
    """In memory if there is room, since a worker that waits for a busy disk makes no call, and would be told late."""
    return MEMORY if MEMORY.is_dir() and shutil.disk_usage(MEMORY).free > ROOM_FOR_RECORDS else folder


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--halyard", type=Path, default=DEFAULT_HALYARD, help="the command to test")
    parser.add_argument("--relays", action="store_true", help="even in the scenarios that switch them off")
    scenarios = parser.add_subparsers(dest="scenario", required=True)
    for name, function in SCENARIOS.items():
        scenario = scenarios.add_parser(name, help=function.__doc__, description=function.__doc__)
        scenario.add_argument("--seed", type=int, default=1)
        for option in list(inspect.signature(function).parameters.values())[1:]:
            scenario.add_argument("--" + option.name.replace("_", "-"), type=type(option.default),
                                  default=option.default, help="default: %(default)s")
    return vars(parser.parse_args())


def main():
    options = parse_arguments()
    halyard, name, seed = (options.pop(key) for key in ("halyard", "scenario", "seed"))
    if SCENARIOS[name].isolated:
        enter_private_namespaces()
    relays = options.pop("relays") or SCENARIOS[name].relays
    if not relays:
        os.environ["HALYARD_RELAY"] = "off"
    folder = Path(tempfile.mkdtemp(prefix=f"halyard-{name}-"))
    records = Path(tempfile.mkdtemp(prefix="records-of-check-", dir=place_for_records(folder)))
    try:
        report = SCENARIOS[name](Setting(halyard.resolve(), seed, random.Random(seed), folder, records, relays), **options)
    except Failed as failure:
        sys.exit(f"FAILED: {failure}\nThe records and logs are in {folder}")
    finally:
        shutil.move(records, folder / "records")
    shutil.rmtree(folder)
    print(json.dumps(report))


if __name__ == "__main__":
    main()
