"""HALYARD_STEP_TIMEOUT and HALYARD_OUTSIDE_TIMEOUT end the hangs that the library cannot see, and no wait of its own."""
import os
import time
import unittest

from harness import Job, until
from scripts import PYTHON, Test

# In its first start, rank 1 hangs at the place that HANG names.
HANGS = """
def hang(place):
    if (str(place), os.environ["HALYARD_RANK"]) == (os.environ["HANG"], "1") and not os.path.exists("hung"):
        open("hung", "w").close()
        time.sleep(1000)
halyard.init(resilient=True)
u = np.zeros(1, int)
hang("set-up")
def advance(step):
    hang(step)
    halyard.world.barrier()
    u[...] += step
loop(halyard.Checkpoint({"u": u}, interval_steps=5), advance)
say("result", u[0])
halyard.finalize()
hang("end")
"""


class Hangs(Test):
    def outcome_of_hang(self, place: object, options: str, **variables: str) -> tuple[int, list[str], str]:
        self.write(HANGS)
        (self.folder / "hung").unlink(missing_ok=True)
        return self.outcome(self.start(ranks=4, hosts=2, options=options, HANG=place, HALYARD_GRACE="100ms", **variables))

    def test_a_hung_step_is_restarted_and_the_ranks_places_are_named(self) -> None:
        status, lines, errors = self.outcome_of_hang(7, "--restarts 1", HALYARD_STEP_TIMEOUT="2s")
        self.assertEqual((status, lines), (0, ["from 0", "from 5", "result 66"]), errors)
        self.assertIn("HALYARD_STEP_TIMEOUT: rank 1 at step 7, outside the library; "
                      "ranks 0, 2-3 at step 7, waiting in the library (barrier); restarting", errors)

    def test_without_restarts_it_ends_the_job(self) -> None:
        status, _, errors = self.outcome_of_hang(7, "", HALYARD_STEP_TIMEOUT="2s")
        self.assertEqual(status, 124, errors)
        self.assertIn("rank 1 at step 7", errors)

    def test_so_is_a_hang_outside_the_loop(self) -> None:
        for place, words in ("set-up", "in the set-up, outside the library"), ("end", "after halyard_finalize"):
            with self.subTest(place):
                status, lines, errors = self.outcome_of_hang(place, "--restarts 1", HALYARD_OUTSIDE_TIMEOUT="5s")
                self.assertEqual((status, lines[-1]), (0, "result 66"), errors)
                self.assertIn(f"HALYARD_OUTSIDE_TIMEOUT: rank 1 {words}", errors)

    def test_a_group_that_keeps_stepping_does_not_hide_it(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            team = halyard.Group([0, 2] if halyard.rank() % 2 == 0 else [1, 3])
            def advance(step):
                if (step, halyard.rank(), halyard.incarnation()) == (7, 3, 0):
                    time.sleep(1000)
                time.sleep(0.02)
                team.barrier()
            steps = 10**6 if halyard.incarnation() == 0 else 10
            loop(halyard.Checkpoint({"u": np.ones(1)}, group=team, interval_steps=10**6), advance, steps)
            halyard.finalize()""")
        status, _, errors = self.outcome(self.start(ranks=4, hosts=2, options="--restarts 1", HALYARD_STEP_TIMEOUT="2s"))
        self.assertEqual(status, 0, errors)
        self.assertIn("one group has taken a step within HALYARD_STEP_TIMEOUT: rank 3 at step 7, outside the library; "
                      "rank 1 at step 7, waiting in the library (barrier); restarting", errors)

    def test_a_task_that_never_joins_is_restarted_alone(self) -> None:
        script = '[ $HALYARD_TASK = 0 ] || [ -e hung ] || { touch hung; sleep 1000; }; echo done'
        job = self.start("-c", script, program="sh", options="--tasks 2 --ranks-per-task 1 --restarts 1", HALYARD_OUTSIDE_TIMEOUT="2s")
        status, lines, errors = self.outcome(job)
        self.assertEqual((status, sorted(lines)), (0, ["[task 0] done", "[task 1] done"]), errors)
        self.assertRegex(errors, "task 1: .*rank 0 before halyard_init")


class NoHangs(Test):
    def test_each_deadline_counts_only_its_own_time(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            time.sleep(3)
            loop(halyard.Checkpoint({"u": np.ones(1)}), lambda step: time.sleep(0.25))
            time.sleep(3)
            halyard.finalize()""")
        self.assertEqual(self.lines(self.start(HALYARD_STEP_TIMEOUT="2s")), ["from 0"])

    def test_a_rank_may_wait_outside_while_another_host_steps(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            if halyard.rank() == 0:
                alone = halyard.Group([0])
                loop(halyard.Checkpoint({"u": np.ones(1)}, group=alone), lambda step: time.sleep(0.25), 32)
            halyard.finalize()""")
        self.assertEqual(self.lines(self.start(hosts=2, HALYARD_STEP_TIMEOUT="2s", HALYARD_OUTSIDE_TIMEOUT="5s")), ["from 0"])

    def test_a_group_may_wait_in_its_loop_for_another_that_steps(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            checkpoint = halyard.Checkpoint({"u": np.ones(1)}, group=halyard.Group([halyard.rank()]))
            if halyard.rank() == 0:
                loop(checkpoint, lambda step: halyard.world.barrier(), 1)
            else:
                loop(checkpoint, lambda step: halyard.world.barrier() if step == 16 else time.sleep(0.25), 17)
            halyard.finalize()""")
        self.assertEqual(self.outcome(self.start(hosts=2, options="--restarts 1", HALYARD_STEP_TIMEOUT="2s")), (0, ["from 0"], ""))

    def test_a_save_may_take_any_time(self) -> None:
        """It waits for a reader that has stalled."""
        self.write("""
            halyard.init(resilient=True)
            loop(halyard.Checkpoint({"u": np.ones(1)}, directory="saved", interval_steps=5), lambda step: open(f"at-{step}", "w").close())
            halyard.finalize()""")
        reader, writer = (self.enterContext(open(end, mode, 0)) for end, mode in zip(os.pipe2(os.O_NONBLOCK), ("rb", "wb")))
        while writer.write(bytes(4096)):
            continue
        job = self.enterContext(Job(1, cwd=self.folder, stdout=writer, environment={"HALYARD_STEP_TIMEOUT": "2s"}))
        launcher = job.start(0, None, ["run", "-n", 2, "--", PYTHON, "main.py"])
        until((self.folder / "at-4").exists, "step 4")
        time.sleep(4)
        self.assertFalse((self.folder / "at-5").exists())
        reader.read()
        self.assertEqual(launcher.wait(), 0, job)


if __name__ == "__main__":
    unittest.main()
