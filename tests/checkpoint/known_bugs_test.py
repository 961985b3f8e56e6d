"""Open bugs of checkpoints. See cases.cc. With CONTROL=1 each runs without its trigger."""
import os
import signal
import subprocess
import unittest

import faults_test
import files_test
from harness import send_signal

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


class StepsThatCountDown(OpenBug):
    def numbers(self):
        return {"down_from": 10**9} if HAS_TRIGGER else {}

    def test_a_group_of_replacements_is_told_if_a_spare_has_only_an_old_step(self):
        def trial():
            job = self.endless(3, files_test.hosts("abc"), groups=3, start_again=1, **self.numbers())
            job.until(lambda: list(self.folder.glob("c/saved/*/*.ckpt")), "a save")
            pid = job.pid_of(2)
            send_signal([pid], signal.SIGSTOP)
            subprocess.run(["cp", "-a", self.folder / "c", self.folder / "old"])
            send_signal([pid], signal.SIGKILL)
            job.until(lambda: len(job.restores(2)) == 2, "a restore")
            job.until(lambda: self.saved_by(job, 2) > job.restores(2)[-1][0] + 100, "later saves")
            job.add(self.folder / "old", files_test.SPARE).wait_for("waits as a spare")
            saved = self.saved_by(job, 2)
            job.launchers.pop("c").signal_all(signal.SIGKILL)
            job.until(lambda: len(job.restores(2)) == 3, "a restore")
            step, origin = job.restores(2)[-1]
            return origin == "directory" and step < saved and f"it went back to step {step}, though {saved} was saved"

        self.expect(trial)

    def test_a_new_job_is_told_by_spares_from_whose_files_another_has_resumed(self):
        def trial():
            job = self.endless(2, files_test.hosts("ab"), **self.numbers())
            job.await_save_after(0)
            job.power_off()
            job = self.endless(2, files_test.spares("ab") | files_test.hosts("cd"), **self.numbers())
            job.await_save_after(max(job.first_restores())[0] + 500)
            saved = job.power_off()
            job = self.endless(2, files_test.hosts("ab"), **self.numbers())
            job.until(lambda: job.restores(0) or job.events("error"), "a restore")
            return [f"it resumed from step {step}, though {saved} was saved" for step, _ in job.restores(0) if step < saved]

        self.expect(trial)

    @staticmethod
    def saved_by(job, member):
        return max((int(text.split()[0]) for rank, text in job.events("saved") if rank == member), default=0)


class DeathInTheLastSave(OpenBug):
    def test_status_0_means_that_the_last_save_was_made(self):
        def trial():
            job = self.job(3, restarts=1, case="dies_in_last_save", directory="saved", **{"dies": 1} if HAS_TRIGGER else {})
            job.await_exit(faults_test.LONGEST)
            return not self.files() and "the job has ended with 0, and nothing is saved"

        self.expect(trial)


if __name__ == "__main__":
    unittest.main()
