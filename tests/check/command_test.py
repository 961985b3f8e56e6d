"""The command line of halyard check. tests/faults runs it in earnest."""
import unittest
from pathlib import Path

from launch.launching import HALYARD, LaunchTest, until


class Command(LaunchTest):
    def check(self, arguments, before=()):
        return self.start([*before, HALYARD, "check", *arguments.split(), "--records", self.folder])

    def test_faults_that_cannot_be_injected_are_refused_rather_than_passed(self):
        for arguments in "-n 4 --seconds 1 --faults pause-10s", "-n 2 --seconds 4 --faults kill-in-recovery":
            self.expect(self.check(arguments), 1, "none of these --faults fits")

    def test_ranks_that_lack_the_means_to_start_are_not_replaced_for_ever(self):
        job = self.check("-n 2 --faults none", before=["prlimit", "--fsize=10000000"])
        self.expect(job, 1)
        self.assertIn("raise the limit with ulimit -f", job.out)

    def test_a_time_that_is_not_a_number_is_refused(self):
        for option in "--seconds", "--rate", "--round", "--skew":
            self.expect(self.check(f"-n 2 --faults none {option} nan"), 1, "must be finite")

    def test_its_ranks_go_by_the_commands_name(self):
        job = self.check("-n 2 --seconds 200 --faults none")
        (pid,) = until(lambda: job.pids_of(0), "rank 0")
        self.assertEqual(Path(f"/proc/{pid}/comm").read_text(), "halyard\n")


if __name__ == "__main__":
    unittest.main()
