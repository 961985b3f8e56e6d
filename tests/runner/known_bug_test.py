"""harness/known_bug.py, on commands whose outcomes are known."""
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

SCRIPT = Path(__file__).parents[1] / "harness/known_bug.py"
SHOWS_THE_BUG = "echo the bug && false"


class KnownBug(unittest.TestCase):
    def expect(self, trigger: str, control: str, status: int, words: str, *options: str) -> None:
        outcome = Path(self.enterContext(tempfile.TemporaryDirectory())) / "bug"
        done = subprocess.run([sys.executable, "-B", SCRIPT, "--outcome", outcome, "--shows=the bug", f"--trigger=-c;{trigger}",
                               f"--control=-c;{control}", *options, "--", "sh"], capture_output=True, text=True)
        self.assertEqual(done.returncode, status, done)
        self.assertIn(words, outcome.read_text())

    def test_a_failure_counts_only_beside_a_control_that_passes(self) -> None:
        self.expect(SHOWS_THE_BUG, "true", 0, "as expected")
        self.expect(SHOWS_THE_BUG, SHOWS_THE_BUG, 1, "control did not pass")
        self.expect("true", "false", 1, "control did not pass", "--sometimes")

    def test_a_filter_that_matches_nothing_is_no_pass(self) -> None:
        nothing = "echo '[==========] 0 tests from 0 test suites ran.'"
        self.expect(SHOWS_THE_BUG, nothing, 1, "control did not pass")
        self.expect(nothing, "true", 1, "names no test", "--sometimes")

    def test_a_skipped_control_skips_the_bug(self) -> None:
        for control in "exit 77", r"printf 'Ran 1 test in 0s\n\nOK (skipped=1)\n'":
            self.expect("true", control, 77, "skipped")

    def test_another_failure_or_none_is_reported(self) -> None:
        self.expect("false", "true", 1, "not for its bug")
        self.expect("exit 0", "true", 1, "if its bug is fixed")
        self.expect("exit 0", "true", 0, "a race", "--sometimes")


if __name__ == "__main__":
    unittest.main()
