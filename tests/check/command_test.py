"""The command line of halyard check. tests/faults runs it in earnest."""
import unittest

from jobs import Job


class Options(unittest.TestCase):
    def test_faults_that_cannot_be_injected_are_refused_rather_than_passed(self):
        for arguments in "-n 4 --seconds 1 --faults pause-10s", "-n 2 --seconds 4 --faults kill-in-recovery":
            with Job(["check"], arguments.split()) as job:
                self.assertEqual(job.finish(), 1, job)
                self.assertIn("none of these --faults fits", str(job))


if __name__ == "__main__":
    unittest.main()
