"""Runs a test that shows an open bug, and so is expected to fail, and its control, which must pass.

`halyard_known_bug` in tests/CMakeLists.txt calls it.
"""
import argparse
import re
import subprocess
import sys
from pathlib import Path

SKIPPED = 77
# GoogleTest and unittest both exit with 0 after these.
RAN_NOTHING = re.compile(r"(?m)^\[=+\] 0 tests from|^Ran 0 tests")
SKIPPED_ALL = re.compile(r"(?m)^\[  PASSED  \] 0 tests\.\n\[  SKIPPED \]|^Ran (\d+) tests? in .*\n\nOK \(skipped=\1\)")


def run(command: list[str]) -> tuple[int, str]:
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace")
    print("$", *command)
    print(done.stdout, flush=True)
    return SKIPPED if done.returncode == 0 and SKIPPED_ALL.search(done.stdout) else done.returncode, done.stdout


def judge(options: argparse.Namespace) -> tuple[int, str]:
    """Returns this program's exit status, and the outcome in words."""
    status, output = run(options.command + options.control)
    if status == SKIPPED:
        return SKIPPED, "skipped"
    if status != 0 or RAN_NOTHING.search(output):
        return 1, "its control did not pass"
    status, output = run(options.command + options.trigger)
    if status == SKIPPED:
        return SKIPPED, "skipped"
    if status != 0 and re.search(options.shows, output):
        return 0, "failed, as expected"
    if status != 0:
        return 1, f"failed without saying '{options.shows}', so not for its bug"
    if RAN_NOTHING.search(output):
        return 1, "names no test"
    if options.sometimes:
        return 0, "passed this time: its bug is a race"
    return 1, "passed: if its bug is fixed, make it an ordinary test, and take it out of the known issues"


def cmake_list(text: str) -> list[str]:
    return text.split(";") if text else []


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--shows", required=True, help="a regular expression that the failure's output must match")
    parser.add_argument("--trigger", type=cmake_list, default=[], help="the command's last arguments to show the bug, joined by ;")
    parser.add_argument("--control", type=cmake_list, default=[], help="those with which it must pass")
    parser.add_argument("--sometimes", action="store_true", help="the bug is a race, so a pass proves nothing")
    parser.add_argument("--outcome", type=Path, required=True, help="the file that gets a line for `make test` to print")
    parser.add_argument("command", nargs="+")
    options = parser.parse_args()
    status, outcome = judge(options)
    options.outcome.parent.mkdir(exist_ok=True)
    options.outcome.write_text(f"known bug {options.outcome.name}: {outcome}\n")
    print(options.outcome.read_text(), end="")
    return status


if __name__ == "__main__":
    sys.exit(main())
