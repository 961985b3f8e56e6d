"""Each promise that the stencil load is judged by is broken on purpose, in a real run, and must be reported."""
import json
import subprocess
import unittest

from harness import program
from launch.launching import HALYARD, LaunchTest


class PlantedBugs(LaunchTest):
    def check(self, bug, faults="kill", seconds=2.4, seed=1, every=7, more=()):
        """Starts a run with one kill. Its records go to a folder that is named after the bug."""
        return self.start(["env", f"LD_PRELOAD={program('../lib/libplanted_bugs.so')}", f"BUG={bug}", HALYARD, "check",
                           "-n", 4, "--groups", 2, "--load", "stencil", "--rate", 200, "--strip-bytes", "8K",
                           "--state-bytes", "64K", "--checkpoint-every", every, "--faults", faults, "--seconds", seconds,
                           "--seed", seed, "--json", "--records", self.folder / bug, *more])

    def broken(self, run):
        status = run.wait()
        promises = {text.split(":")[0] for text in json.loads(run.out.splitlines()[-1])["complaints"]}
        self.assertEqual(status != 0, bool(promises), run)
        return promises

    def test_a_changed_bit_in_any_special_value_breaks_exact(self):
        runs = [self.check(bug, "none", 2) for bug in ("quiets-nans", "flushes-subnormals", "loses-negative-zero")]
        for run in runs:
            self.assertEqual(self.broken(run), {"Exact"}, run)

    def test_a_restore_that_is_not_whole_or_is_older_than_reported_breaks_saved(self):
        for run in [self.check(bug) for bug in ("keeps-one-byte-too-few", "reports-too-soon")]:
            self.assertEqual(self.broken(run), {"Saved"}, run)

    def test_a_group_that_waits_for_another_breaks_apart(self):
        run = self.check("waits-for-other-groups", more=["--restarts", 0])
        self.assertEqual(self.broken(run), {"Apart"}, run)

    def test_a_run_with_no_bug_passes_unless_its_kill_is_called_a_drain(self):
        run = self.check("none", every=100000)
        self.assertEqual(self.broken(run), set(), run)
        (faults,) = (self.folder / "none").glob("*.faults")
        faults.write_text(faults.read_text().replace('"kill"', '"drain"'))
        judged = subprocess.run([HALYARD, "check", "--judge", self.folder / "none"], capture_output=True, text=True)
        self.assertRegex(judged.stdout, r"Drain: \d+ steps had been made before a drain")


if __name__ == "__main__":
    unittest.main()
