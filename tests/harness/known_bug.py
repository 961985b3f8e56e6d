"""Runs a test that shows an open bug, and so is expected to fail. `halyard_known_bug` in tests/CMakeLists.txt calls it."""
import argparse
import re
import subprocess
import sys
from pathlib import Path

SKIPPED = 77


def judge(status, output, shows, sometimes):
    """Returns this program's exit status, and the outcome in words."""
    if status == SKIPPED:
        return SKIPPED, "skipped"
    if status != 0 and re.search(shows, output):
        return 0, "failed, as expected"
    if status != 0:
        return 1, f"failed without saying '{shows}', so not for its bug"
    if sometimes:
        return 0, "passed this time: its bug is a race"
    return 1, "passed: if its bug is fixed, make it an ordinary test, and take it out of the known issues"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shows", required=True, help="a regular expression that the failure's output must match")
    parser.add_argument("--sometimes", action="store_true", help="the bug is a race, so a pass proves nothing")
    parser.add_argument("--outcome", type=Path, required=True, help="the file that gets a line for `make test` to print")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    done = subprocess.run(options.command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    status, outcome = judge(done.returncode, done.stdout, options.shows, options.sometimes)
    options.outcome.parent.mkdir(exist_ok=True)
    options.outcome.write_text(f"known bug {options.outcome.name}: {outcome}\n")
    print(done.stdout, options.outcome.read_text(), sep="\n", end="")
    return status


if __name__ == "__main__":
    sys.exit(main())
