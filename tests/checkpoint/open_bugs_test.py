"""The open bugs of journal/bugs/mistakes-that-a-restore-cannot-see.md, finished-loop-after-a-rejoin.md and
second-job-that-sees-no-lock.md.

Each class's test is expected to fail, and its control to pass.
"""
import signal
import unittest

from harness import enter_private_namespaces
from scripts import COUNT, Test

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


class FinishedLoopPrints(OpenBug):
    def test_the_same_after_a_rejoin(self, reset: str = "pass") -> None:
        self.write(f"""
            halyard.init(resilient=True, will_rejoin=True)
            model = np.ones(1, int)
            while True:
                try:
                    {reset}
                    first = halyard.Checkpoint(dict(u=np.ones(1)), name="report", interval_steps=5)
                    loop(first, lambda step: step == 11 and say("model", model[0]))
                    loop(halyard.Checkpoint(dict(model=model), interval_steps=5),
                         lambda step: (np.add(model, 1, model), step == 7 and die_once(), halyard.world.barrier()))
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()
            halyard.finalize()""")
        status, lines, _ = self.outcome(self.start(options="--restarts 1"))
        models = [line for line in lines if "model" in line]
        self.assertTrue(models == ["model 1"] * 2 if status == 0 else reset == "pass", f"{lines} is not the right outcome")

    def control(self) -> None:
        self.test_the_same_after_a_rejoin("model[...] = 1")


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


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
