"""Open bugs of restores, which journal/bugs/README.md lists.

Each class's test is expected to fail, and its control to pass.
"""
import shutil
import signal
import unittest

from harness import enter_private_namespaces, until
from scripts import COUNT, Test
from turns_test import TurnsTest

GRID = """
halyard.init(resilient=True)
MISTAKE = os.environ["MISTAKE"] == "True"
grid = halyard.Grid(10, periodic=True)
levels = [grid.zeros(ghost=1), grid.zeros(ghost=1)]
field = grid.add_field(levels[0], ghost=1)
grid.commit()
"""

# The step after the save exchanges the level that is kept. checkpoint.LevelLeftOut has the other case.
LEVEL_LEFT_OUT = """
def advance(step):
    if step == 8:
        die_once()
    field.bind(levels[step % 2])
    grid.exchange()
    levels[step % 2][1:-1] += 1
loop(halyard.Checkpoint(dict(zip("a" if MISTAKE else "ab", levels)), interval_steps=6), advance)
say("result", int(levels[0][1] + levels[1][1]))
"""

SWAPPED = """
def advance(step):
    field.bind(levels[0])
    grid.exchange()
    levels[1][...] = levels[0] + 1
    levels.reverse()
loop(halyard.Checkpoint(dict(zip("ab", levels)), directory="saved", interval_steps=int(os.environ["INTERVAL"])), advance)
say("result", int(levels[0][1]))
"""

NEW_ARRAY = """
u = levels[0]
for step in range(STEPS):
    if not MISTAKE:
        field.bind(u)
    grid.exchange()
    u = np.pad(u[:-2] + 1, 1)
say("result", int(u[1]))
"""


class OpenBug(Test):
    def assert_right(self, text: str, has_mistake: bool = True, may_refuse: bool = False) -> None:
        self.write(GRID + text)
        status, lines, errors = self.outcome(self.start(options="--restarts 1", MISTAKE=has_mistake))
        self.assertTrue(lines[-1:] == ["result 12"] if status == 0 else may_refuse, f"{lines} is not the right outcome: {errors}")

    def assert_swapped_levels_resume(self, interval: int) -> None:
        self.write(GRID + SWAPPED)
        self.lines(self.start(MISTAKE=True, INTERVAL=interval, STEPS=interval + 1))
        status, lines, _ = self.outcome(self.start(MISTAKE=True, INTERVAL=interval))
        self.assertTrue(lines[-1] == "result 12" if status == 0 else interval % 2, f"{lines} is not the right outcome")

    def assert_suspended_job_keeps_its_directory(self, seconds_mount: str) -> None:
        self.mount_twice()
        self.write(COUNT)
        first = self.start("main.py", 1, DIRECTORY="one/saved", HOLD=5)
        first.await_matches("holding", 1)
        first.launchers[0].signal_all(signal.SIGSTOP)
        errors = self.outcome(self.start("main.py", 1, DIRECTORY=f"{seconds_mount}/saved"))[2]
        self.assertIn("another job or group is using", errors, "letting a second job in is not the right outcome")


class SwappedInANewJob(OpenBug):
    """The save comes before the levels have gone round once. checkpoint.Turns has the later ones."""

    def test_is_reported(self) -> None:
        self.assert_swapped_levels_resume(1)

    def control(self) -> None:
        self.assert_swapped_levels_resume(4)


class SuspendedJob(OpenBug):
    def test_keeps_out_one_that_cannot_see_its_lock(self) -> None:
        self.assert_suspended_job_keeps_its_directory("two")

    def control(self) -> None:
        self.assert_suspended_job_keeps_its_directory("one")


class LevelLeftOut(OpenBug):
    def test_is_reported(self) -> None:
        self.assert_right(LEVEL_LEFT_OUT, may_refuse=True)

    def control(self) -> None:
        self.assert_right(LEVEL_LEFT_OUT, has_mistake=False)


class NewArrayIsNotExchanged(OpenBug):
    def test_is_reported(self) -> None:
        self.assert_right(NEW_ARRAY, may_refuse=True)

    def control(self) -> None:
        self.assert_right(NEW_ARRAY, has_mistake=False)


class SwappedWithoutAGrid(Test):
    def test_is_reported(self, interval: int = 5) -> None:
        self.write(f"""
            halyard.init(resilient=True)
            levels = [np.zeros(1, int), np.zeros(1, int)]
            def advance(step):
                if step == 7:
                    die_once()
                levels[1][...] = levels[0] + 1
                levels.reverse()
            loop(halyard.Checkpoint(dict(zip("ab", levels)), interval_steps={interval}), advance)
            say("result", levels[0][0])""")
        status, lines, _ = self.outcome(self.start(options="--restarts 1"))
        self.assertTrue(lines[-1] == "result 12" if status == 0 else interval % 2, f"{lines} is not the right outcome")

    def control(self) -> None:
        self.test_is_reported(4)


class ChangedInput(Test):
    def test_is_refused(self, inputs: str = "") -> None:
        """The first job fails at its end. checkpoint.FinishedJobs has one that does not."""
        self.write(COUNT.replace("sys.argv.pop()", "open('input').read()") + "sys.exit(gain == 1)")
        (self.folder / "input").write_text("1")
        self.assert_fails(self.start(ranks=1, HALYARD_INPUTS=inputs), "status 1")
        (self.folder / "input").write_text("2")
        _, lines, errors = self.outcome(self.start(ranks=1, HALYARD_INPUTS=inputs))
        self.assertTrue("result 24" in lines or "Mismatch" in errors, f"{lines} is not the right outcome: {errors}")

    def control(self) -> None:
        self.test_is_refused("input")


class TurnsFirstBrokenAtTheSave(TurnsTest):
    def test_resume(self, period: int = 5) -> None:
        """The program goes back to its first level once in each period."""
        self.lines(self.start(DIRECTORY="saved", CHOICE=f"step % {period}", STEPS=7))
        self.assertEqual(self.lines(self.start(DIRECTORY="saved", CHOICE=f"step % {period}"))[0], "from 5")

    def control(self) -> None:
        self.test_resume(3)


class LoopThatWaitsForAnotherGroup(Test):
    def test_repeats_no_step_at_a_move(self, waits: bool = True) -> None:
        """Each rank is a group. In its step 3, rank 0 waits for a step of rank 1's that is far off."""
        self.write(f"""
            halyard.init(resilient=True)
            word = halyard.signals()
            def advance(step):
                if step == 0:
                    halyard.world.barrier()
                if (halyard.rank(), step) == (0, 3):
                    say("holding")
                    if {waits}:
                        halyard.wait(word, "==", 1, ranks=[1])
                if (halyard.rank(), step) == (1, 10**6):
                    halyard.signal(word, 1, 0)
                time.sleep(0.01)
            checkpoint = halyard.Checkpoint(dict(u=np.ones(1)), group=halyard.Group([halyard.rank()]), interval_steps=10**9)
            loop(checkpoint, advance, 0 if halyard.incarnation() else 10**7)
            halyard.finalize()""")
        job = self.start(ranks=3, hosts=3, options="--restarts 1 --notice 1000s")
        job.await_matches("holding", 1)
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[0].wait(), 0, job)
        self.assertGreaterEqual(int(job.launchers[0].out.split()[-1]), 3, "steps were repeated")

    def control(self) -> None:
        self.test_repeats_no_step_at_a_move(waits=False)


class EmptiedLocalDisk(Test):
    def test_is_used_again(self, is_emptied: bool = True) -> None:
        self.write(COUNT.replace("loop(checkpoint", "hold('go')\nloop(checkpoint"))
        job = self.start("main.py", 1, ranks=1, options="--checkpoint-dir disk", DIRECTORY="")
        job.await_matches("holding", 1)
        if is_emptied:
            until(lambda: list(self.folder.glob("disk/store-*")), "the store's folder")
            for each in self.folder.glob("disk/store-*"):
                shutil.rmtree(each)
        (self.folder / "go").touch()
        status, _, errors = self.outcome(job)
        self.assertEqual(status, 0, f"that is not the right outcome: {errors}")

    def control(self) -> None:
        self.test_is_used_again(is_emptied=False)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
