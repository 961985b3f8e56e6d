"""The hosts keep every checkpoint, and the shared directory gets one now and then."""
import re
import unittest

from scripts import Test

COUNT = """
halyard.init(resilient=True)
u = np.zeros(1, int)
checkpoint = halyard.Checkpoint({"u": u}, directory="saved", interval_steps=2, directory_interval_steps=10)
def advance(step):
    if str(step) == os.environ.get("SAVE"):
        checkpoint.save(step)
        checkpoint.wait()
    info = checkpoint.info
    if info.saves and info.saved_step == step and info.in_directory:
        say("written", step)
    halyard.world.barrier()
    if str(step) == os.environ.get("DIE"):
        die_once()
    u[...] += step
loop(checkpoint, advance, 26)
say("result", u[0])
halyard.finalize()
"""


class DirectoryInterval(Test):
    def setUp(self) -> None:
        super().setUp()
        self.write(COUNT)

    def steps_in_directory(self) -> set[int]:
        return {int(re.findall(r"-step-(\d+)", path)[-1]) for path in self.files()}

    def test_it_gets_the_first_and_each_multiple_and_the_last_and_a_new_job_resumes_from_that(self) -> None:
        self.assertEqual(self.lines(self.start()), ["from 0", "written 2", "written 10", "written 20", "result 325"])
        self.assertEqual(self.steps_in_directory(), {20, 24})
        self.assertEqual(self.lines(self.start()), ["from 24", "result 325"])

    def test_a_restart_takes_the_latest_from_memory_and_writes_nothing_early(self) -> None:
        self.assertEqual(self.lines(self.start(options="--restarts 1", DIE=15)),
                         ["from 0", "written 2", "written 10", "from 14", "written 20", "result 325"])

    def test_a_save_that_the_program_asks_for_is_written(self) -> None:
        self.assertIn("written 13", self.lines(self.start(SAVE=13)))

    def test_after_many_restarts_the_directory_still_keeps_only_two(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            def advance(step):
                halyard.world.barrier()
                if step == halyard.incarnation() + 1 and step < 40:
                    os.kill(os.getpid(), signal.SIGKILL)
            loop(halyard.Checkpoint({"u": np.ones(1)}, directory="saved", interval_steps=1, directory_interval_steps=40), advance, 81)
            halyard.finalize()""")
        self.lines(self.start(ranks=1, options="--restarts 3"))
        self.assertEqual(self.steps_in_directory(), {40, 80})


if __name__ == "__main__":
    unittest.main()
