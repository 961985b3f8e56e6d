"""Checkpoint loops that follow each other or nest. See edges.c."""
import tempfile
import unittest

from harness import LoopbackJob, test_program


class Case(unittest.TestCase):
    def expect_a_good_end(self, program, otherwise, ranks, **environment):
        command = [test_program("checkpoint_edges"), program]
        with LoopbackJob(["run"], ["-n", ranks, "--restarts", 1, "--", *command], **environment) as job:
            try:
                job.await_exit(20)
            except Exception as error:
                self.fail(f"{otherwise}: {error}")


class NextLoopWithAnotherList(Case):
    def test(self):
        ended = f"{self.enterContext(tempfile.TemporaryDirectory())}/ended"
        self.expect_a_good_end("regrouped", "the second loop did not end", 4, ENDED=ended, HALYARD_PATHS="tcp",
                               HALYARD_IMPAIR="delay=20ms")


class InnerLoopThatRunsAgain(Case):
    def test(self):
        self.expect_a_good_end("nested", "the shots did not end", 3)


if __name__ == "__main__":
    unittest.main()
