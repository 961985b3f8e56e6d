"""A process or a script runs two jobs in turn."""
import signal
import unittest

from harness import send_signal
from launching import PROGRAMS, LaunchTest


class LaterJobs(LaunchTest):
    def setUp(self):
        super().setUp()
        self.program = PROGRAMS / "launch_phases", self.folder
        (self.folder / "stop.1").touch()

    def test_they_run_on_one_host_and_on_several(self):
        (self.folder / "stop.2").touch()
        for launchers in [self.run_job(3, *self.program)], self.hosts(3, 3, *self.program):
            self.expect(launchers, 0)
            output = "".join(launcher.out for launcher in launchers)
            self.assertEqual((output.count("in job 1"), output.count("in job 2"), output.count("WRONG")), (3, 3, 0))

    def test_a_rank_that_is_lost_in_the_second_ends_the_program(self):
        job = self.run_job(2, *self.program, FAILURE_TIMEOUT="off", GRACE="1000s")
        job.wait_for("stepping in job 2", 2)
        send_signal(job.pids_of(1), signal.SIGKILL)
        self.expect(job, 137, "rank 1 was killed by SIGKILL")

    def test_with_restarts_the_second_is_refused_and_the_first_is_not_run_again(self):
        job = self.run_job(2, *self.program, options=["--restarts", 5])
        self.expect(job, 9)
        self.assertIn("with --restarts a process cannot call halyard_init again", job.err)
        self.assertEqual((job.out.count("in job 1"), job.out.count("in job 2")), (2, 0))

    def run_one_checkpointing_program_twice(self, *options):
        command = f"{PROGRAMS / 'checkpoint_cases'} every=10 steps=25"
        return self.run_job(2, "sh", "-c", f"{command} && {command}", options=options)

    def test_a_scripts_second_job_does_not_restore_the_firsts_checkpoint(self):
        job = self.run_one_checkpointing_program_twice()
        self.expect(job, 0)
        self.assertEqual(job.out.count("restored 0 start"), 4, job)

    def test_it_is_refused_where_the_script_may_run_again(self):
        for options in ["--restarts", 5], ["--checkpoint-dir", self.folder / "saved"]:
            job = self.run_one_checkpointing_program_twice(*options)
            self.expect(job, 1, "give each its own name or description")
            self.assertEqual(job.out.count("restored"), 2, job)


if __name__ == "__main__":
    unittest.main()
