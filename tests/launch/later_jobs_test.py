"""A program runs two jobs in turn, and loses a rank in the second."""
import signal
import unittest

from harness import send_signal
from launching import HALYARD, PROGRAMS, LaunchTest, until

RESTARTS = ["--restarts", 5]


def skip_the_running_job(test, *words):
    """Rank 1 is lost in the first job, which the program has wrongly noted as ended."""
    job = test.run_job(2, PROGRAMS / "launch_phases", test.folder, *words, "skips", options=RESTARTS, GRACE="0")
    job.wait_for("stepping in job 1", 2)
    (test.folder / "ended.1").touch()
    send_signal(job.pids_of(1), signal.SIGKILL)
    return job


class LaterJobs(LaunchTest):
    def program(self, *words, name="launch_phases"):
        (self.folder / "stop.1").touch()
        return PROGRAMS / name, self.folder, *words

    def lose_a_rank(self, *program):
        job = self.run_job(2, *program, options=RESTARTS, GRACE="0")
        job.wait_for("stepping in job 2", 2)
        send_signal(job.pids_of(1), signal.SIGKILL)
        return job

    def finishes(self, launchers):
        (self.folder / "stop.2").touch()
        self.expect(launchers, 0)
        self.assertNotIn("WRONG", "".join(launcher.out for launcher in launchers))

    def recovers(self, job):
        job.wait_for("stepping in job 2", 4)
        self.finishes([job])

    def is_refused(self, launchers):
        self.expect(launchers, 1, "not known to be meant for")
        self.assertNotIn("WRONG", "".join(launcher.out for launcher in launchers))

    def three_hosts_and_a_spare(self, *words):
        job = 3, 3, *self.program(*words)
        launchers = self.hosts(*job, options=RESTARTS, GRACE="0")
        for launcher in launchers:
            launcher.wait_for("stepping in job 2")
        launchers.append(self.spare(*job, options=RESTARTS, GRACE="0"))
        launchers[-1].wait_for("waits as a spare")
        return launchers

    def drain(self, host):
        return self.start([HALYARD, "drain", host], SECRET=self.secret)

    def test_a_replacement_that_comes_straight_to_the_second_jobs_code_is_let_in(self):
        self.recovers(self.lose_a_rank(*self.program("apart", "skips")))

    def test_so_is_one_that_gives_its_name(self):
        self.recovers(self.lose_a_rank(*self.program("named", "skips")))

    def test_and_one_whose_code_for_both_is_in_a_shared_library(self):
        self.recovers(self.lose_a_rank(*self.program("apart", "skips", name="launch_phases_in_library")))

    def test_a_first_job_takes_one_that_comes_by_another_path(self):
        """Its launcher sees just what it sees in SkippedTooSoon."""
        job = skip_the_running_job(self, "apart", "resumes")
        job.wait_for("stepping in job 1", 4)
        (self.folder / "stop.1").touch()
        self.finishes([job])

    def test_one_that_comes_to_the_first_jobs_code_in_a_shared_library_is_not_let_in(self):
        self.is_refused([self.lose_a_rank(*self.program("apart", name="launch_phases_in_library"))])

    def test_one_that_comes_to_the_first_jobs_code_is_not(self):
        self.is_refused([self.lose_a_rank(*self.program("apart"))])

    def test_nor_is_one_that_gives_the_first_jobs_name(self):
        self.is_refused([self.lose_a_rank(*self.program("named"))])

    def test_nor_is_one_that_gives_the_second_jobs_name_let_into_the_first(self):
        self.is_refused([skip_the_running_job(self, "named")])

    def test_a_spare_takes_a_lost_host(self):
        launchers = self.three_hosts_and_a_spare("apart", "skips")
        launchers.pop(1).crash()
        launchers[-1].wait_for("stepping in job 2")
        self.finishes(launchers)

    def test_and_knows_a_replacement_that_is_meant_for_the_first_job(self):
        launchers = self.three_hosts_and_a_spare("named")
        launchers.pop(1).crash()
        self.is_refused(launchers)

    def test_a_named_job_can_be_drained(self):
        launchers = self.three_hosts_and_a_spare("named", "skips")
        self.expect(self.drain(1), 0)
        launchers[-1].wait_for("stepping in job 2")
        self.finishes(launchers)

    def test_one_whose_replacements_may_be_refused_cannot(self):
        launchers = self.three_hosts_and_a_spare("apart")
        self.expect(self.drain(1), 1, "HALYARD_JOB_NAME")
        self.finishes(launchers)


class JobsInALoop(LaunchTest):
    """A known bug."""

    def test_a_rank_is_replaced_though_the_jobs_have_no_names(self):
        (self.folder / "stop.1").touch()
        job = self.run_job(2, PROGRAMS / "launch_phases", self.folder, "skips", options=RESTARTS, GRACE="0")
        job.wait_for("stepping in job 2", 2)
        send_signal(job.pids_of(1), signal.SIGKILL)
        job.wait_for("replacing it")


class SkippedTooSoon(LaunchTest):
    """A known bug."""

    def test_a_replacement_that_comes_to_the_second_jobs_code_is_not_let_into_the_first(self):
        job = skip_the_running_job(self, "apart")
        until(lambda: job.exited or "WRONG" in job.out, "a sum, or the job's end")
        self.assertFalse("WRONG" in job.out, "a sum has mixed two jobs")


if __name__ == "__main__":
    unittest.main()
