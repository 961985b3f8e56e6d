"""The command line of halyard check. tests/faults runs it in earnest."""
import unittest
from pathlib import Path

from launch.launching import HALYARD, LaunchTest, until


class Command(LaunchTest):
    def check(self, arguments):
        return self.start([HALYARD, "check", *arguments.split(), "--records", self.folder])

    def test_faults_that_cannot_be_injected_are_refused_rather_than_passed(self):
        for arguments in "-n 4 --seconds 1 --faults pause-10s", "-n 2 --seconds 4 --faults kill-in-recovery":
            self.expect(self.check(arguments), 1, "none of these --faults fits")

    def test_its_ranks_go_by_the_commands_name(self):
        job = self.check("-n 2 --seconds 200 --faults none")
        (pid,) = until(lambda: job.pids_of(0), "rank 0")
        self.assertEqual(Path(f"/proc/{pid}/comm").read_text(), "halyard\n")


if __name__ == "__main__":
    unittest.main()
