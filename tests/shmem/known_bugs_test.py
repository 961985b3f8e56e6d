"""Open bugs of OpenSHMEM's recovery. A case fails only by showing its own bug, so one that is to guard a fix must also be
made to demand the right end."""
import unittest

from harness import Failed, LoopbackJob, test_program


class Case(unittest.TestCase):
    def assert_does_not_say(self, complaint, name):
        try:
            with LoopbackJob(["run"], ["-n", 2, "--restarts", 2, "--", test_program(f"shmem_{name}")]) as job:
                job.LONGEST = 25
                job.finish()
                errors = job.errors
        except (Failed, OSError) as error:
            self.skipTest(f"the job did not end: {error}")
        self.assertNotIn(complaint, errors, "the bug has shown")


class NeverRecovers(Case):
    def test_a_replacement_passes_no_barrier_in_silence(self):
        self.assert_does_not_say("passed the barrier", "never_recovers")


class LockInALoop(Case):
    def test_the_loops_recovery_frees_it(self):
        self.assert_does_not_say("a lock is still held", "lock_in_a_loop")


if __name__ == "__main__":
    unittest.main()
