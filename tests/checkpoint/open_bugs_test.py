"""The open bugs of journal/bugs/mistakes-that-a-restore-cannot-see.md and same-work-is-forgotten.md.

Each class but the last is expected to fail.
"""
import unittest

from scripts import COUNT, Test

GRID = """
halyard.init(resilient=True)
MISTAKE = os.environ["MISTAKE"] == "True"
grid = halyard.Grid(10, periodic=True)
levels = [grid.zeros(ghost=1), grid.zeros(ghost=1)]
field = grid.add_field(levels[0], ghost=1)
grid.commit()
"""

LEVEL_LEFT_OUT = """
def advance(step):
    if step == 8:
        die_once()
    field.bind(levels[step % 2])
    grid.exchange()
    levels[step % 2][1:-1] += 1
loop(halyard.Checkpoint(dict(zip("a" if MISTAKE else "ab", levels)), interval_steps=5), advance)
say("result", int(levels[0][1] + levels[1][1]))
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

    def assert_same_work_is_remembered(self, steps: int) -> None:
        self.write(COUNT)
        self.lines(self.start("main.py", 1))
        self.lines(self.start("main.py", "-v", 1, STEPS=steps, HALYARD_SAME_WORK="on"))
        status, _, errors = self.outcome(self.start("main.py", "-v", 1, STEPS=steps))
        self.assertEqual(status, 0, f"a refusal is not the right outcome: {errors}")


class SameWorkIsForgotten(OpenBug):
    def test_by_a_loop_that_saves_no_more(self) -> None:
        self.assert_same_work_is_remembered(12)


class LevelLeftOut(OpenBug):
    def test_is_reported(self) -> None:
        self.assert_right(LEVEL_LEFT_OUT, may_refuse=True)


class NewArrayIsNotExchanged(OpenBug):
    def test_is_reported(self) -> None:
        self.assert_right(NEW_ARRAY, may_refuse=True)


class ControlsOfOpenBugs(OpenBug):
    def test_each_program_is_right_without_its_trigger(self) -> None:
        for text in LEVEL_LEFT_OUT, NEW_ARRAY:
            self.assert_right(text, has_mistake=False)

    def test_a_loop_that_saves_again_remembers_that_it_is_the_same_work(self) -> None:
        self.assert_same_work_is_remembered(17)


if __name__ == "__main__":
    unittest.main()
