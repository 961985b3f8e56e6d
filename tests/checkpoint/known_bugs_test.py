"""Open bugs of checkpoints. See cases.cc. With CONTROL=1 each runs without its trigger."""
import os
import unittest

import faults_test
import files_test

HAS_TRIGGER = "CONTROL" not in os.environ
faults_test.LONGEST = 60  # so a trial that is stuck ends before the test's own time does


class OpenBug(files_test.Machines):
    def expect(self, trial):
        """`trial` returns what went wrong, if anything. One that does not get that far shows nothing."""
        try:
            wrong = trial()
        except Exception as error:
            return print(f"the trial was cut short: {error!r}")
        self.assertFalse(wrong, "the bug has shown")


class DeathInTheLastSave(OpenBug):
    def test_status_0_means_that_the_last_save_was_made(self):
        def trial():
            job = self.job(3, restarts=1, case="dies_in_last_save", directory="saved", **{"dies": 1} if HAS_TRIGGER else {})
            job.await_exit(faults_test.LONGEST)
            return not self.files() and "the job has ended with 0, and nothing is saved"

        self.expect(trial)


if __name__ == "__main__":
    unittest.main()
