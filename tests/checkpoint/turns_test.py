"""Swapped time levels give the right result or an error, also where nobody has seen the step after the save."""
import re
import unittest
from typing import Any

from harness import Job
from scripts import Test

# With no CHOICE it swaps its variables.
TURNS = """
halyard.init(resilient=True)
grid, count = halyard.Grid(12, periodic=True), int(os.environ.get("LEVELS", 2))
levels = [grid.zeros(ghost=1) for _ in range(count)]
fields = [grid.add_field(level, ghost=1) for level in levels]
grid.commit()
def advance(step):
    now = eval(os.environ.get("CHOICE", "0"))
    if os.environ.get("HOLD") == str(step) and halyard.incarnation() == 0:
        say("holding")
    for number, field in enumerate(fields):
        field.bind(levels[(now + number) % count])
    grid.exchange()
    levels[(now + 1) % count][...] = levels[now % count] + 1
    if step == STEPS - 1:
        say("result", int(levels[(now + 1) % count][1]))
    if "CHOICE" not in os.environ:
        levels.append(levels.pop(0))
    time.sleep(0 if halyard.incarnation() else eval(os.environ.get("SECONDS_A_STEP", "0")))
    halyard.world.barrier()
state = dict(zip("abc", levels))
loop(halyard.Checkpoint(state, directory=os.environ.get("DIRECTORY"), interval_steps=int(os.environ.get("INTERVAL", 5))), advance)
halyard.finalize()
"""
REFUSAL = "has exchanged other arrays than were next in turn"


class TurnsTest(Test):
    def setUp(self) -> None:
        super().setUp()
        self.write(TURNS)


class Turns(TurnsTest):
    def test_a_new_job_that_swaps_them_is_refused_and_a_mended_one_resumes(self) -> None:
        places: list[dict[str, Any]] = [{"DIRECTORY": "saved"}, {"options": "--checkpoint-dir disk --restarts 1", "LEVELS": 3}]
        for place in places:
            self.lines(self.start(STEPS=7, **place))
            for ranks in 2, 3:
                self.assert_fails(self.start(ranks=ranks, **place), "step 5 " + REFUSAL)
            self.assertEqual(self.lines(self.start(CHOICE="step", **place)), ["from 5", "result 12"])

    def test_so_is_one_that_swaps_them_after_each_of_three_sweeps_and_its_restart(self) -> None:
        sweeps = "lambda step: [step == 7 and die_once(), advance(step), advance(step), advance(step)])"
        self.write(TURNS.replace("advance)", sweeps))
        self.assert_fails(self.start(DIRECTORY="saved", options="--restarts 1"), "step 5 has exchanged other arrays than it did")
        self.assert_fails(self.start(DIRECTORY="saved"), "step 5 " + REFUSAL)

    def test_and_its_restart_after_a_kill_between_the_saved_steps_sweeps(self) -> None:
        sweeps = "lambda step: [advance(step), advance(step), step == 5 and die_once(), advance(step)])"
        self.write(TURNS.replace("advance)", sweeps))
        self.assert_fails(self.start(options="--restarts 1"), "step 5 " + REFUSAL)

    def test_and_a_group_whose_only_host_is_lost_with_its_notes(self) -> None:
        text = TURNS.replace("halyard.Grid(12,", "halyard.Grid(12, group=own,").replace("Checkpoint(state,", "Checkpoint(state, group=own,")
        text = text.replace("grid, count =", "own = halyard.Group([halyard.rank()])\ngrid, count =").replace('say("holding")', 'hold("never")')
        text = text.replace('    if "CHOICE" not in os.environ:', '    if halyard.rank() == 2:')
        self.write(text.replace('eval(os.environ.get("CHOICE", "0"))', "0 if halyard.rank() == 2 else step"))
        job = self.start(ranks=3, hosts=3, options="--restarts 1", HOLD=7)
        job.await_matches("holding", 1)
        job.launchers[2].process.kill()
        self.assertNotEqual(job.launchers[0].wait(), 0, job)
        self.assertIn("step 5 " + REFUSAL, job.launchers[0].err + job.launchers[1].err)

    def test_one_that_is_in_turn_resumes(self) -> None:
        self.lines(self.start(DIRECTORY="saved"))
        self.assertEqual(self.lines(self.start(DIRECTORY="saved")), ["from 10", "result 12"])

    def test_a_loop_that_only_saves_resumes(self) -> None:
        self.write(TURNS.partition("loop(")[0] + """
checkpoint = halyard.Checkpoint(state, directory="saved")
try:
    first = checkpoint.restore()
except halyard.NoCheckpoint:
    first = 0
for step in range(first, STEPS):
    advance(step)
    if step % 5 == 4:
        checkpoint.save(step + 1)
checkpoint.wait()
halyard.finalize()""")
        for steps in 22, 42, 62:
            self.assertEqual(self.lines(self.start(CHOICE="step", STEPS=steps)), [f"result {steps}"])

    def test_a_program_that_has_broken_the_turns_before_is_not_judged(self) -> None:
        self.lines(self.start(DIRECTORY="saved", CHOICE="step % 3", STEPS=7))
        self.assertEqual(self.lines(self.start(DIRECTORY="saved", CHOICE="step % 3"))[0], "from 5")

    def test_one_that_first_breaks_them_at_the_saved_step_can_say_so(self) -> None:
        self.lines(self.start(DIRECTORY="saved", CHOICE="step % 5", STEPS=7))
        self.assertEqual(self.lines(self.start(DIRECTORY="saved", CHOICE="step % 5", HALYARD_TRUST_LEVELS="on"))[0], "from 5")

    def test_its_own_restart_need_not(self) -> None:
        self.write(TURNS.replace('say("holding")', "die_once()"))
        self.assertIn("from 5", self.lines(self.start(options="--restarts 1", CHOICE="step % 5", HOLD=7)))


class TurnsAtAMove(TurnsTest):
    def moved(self, **variables: Any) -> Job:
        job = self.start(ranks=3, hosts=3, options="--restarts 1 --notice 1000s", INTERVAL=10**9, **variables)
        job.await_matches("holding", 1)
        job.launchers[1].process.terminate()
        job.launchers[0].wait()
        return job

    def assert_is_right_or_refused(self, job: Job, steps: int, levels: int) -> bool:
        """Returns whether the save was in turn."""
        first = job.launchers[0]
        is_in_turn = int(re.findall(r"from (\d+)", first.out)[-1]) % levels == 0
        self.assertEqual(first.wait() == 0, is_in_turn, job)
        self.assertIn(*((f"result {steps}\n", first.out) if is_in_turn else (REFUSAL, self.outcome(job)[2])))
        return is_in_turn

    def test_it_waits_for_short_steps(self) -> None:
        for step in 50, 51, 52:
            self.assertTrue(self.assert_is_right_or_refused(self.moved(HOLD=step, LEVELS=3, STEPS=1000, SECONDS_A_STEP=0.01), 1000, 3))

    def test_after_long_steps_the_restart_is_refused(self) -> None:
        self.assert_is_right_or_refused(self.moved(HOLD=2, SECONDS_A_STEP="3 if step == 2 else 0.6"), 12, 2)

    def test_but_not_if_they_are_chosen_by_the_step(self) -> None:
        job = self.moved(HOLD=2, SECONDS_A_STEP="3 if step == 2 else 0.6", CHOICE="step")
        self.assertIn("result 12", job.launchers[0].out, job)


if __name__ == "__main__":
    unittest.main()
