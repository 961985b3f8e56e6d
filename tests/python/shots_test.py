"""halyard.Shots, loops that are too short to save, and the inversion example."""
import os
import re
import signal
import subprocess
import unittest
from typing import Any

from harness import Job, send_signal
from programs_test import BUILD, PACKAGE, PYTHON, ROOT, WithFolder, script

HALYARD = BUILD / "bin/halyard"

# The terms differ so much in size that any other order gives other bits.
DESCENT = """
halyard.init(resilient=True)
shots = halyard.Shots(7, int(os.environ["WIDTH"]), interval_steps=1, directory=os.environ.get("SAVED"))
log = halyard.open_file("log") if halyard.rank() == 0 else None
deaths = eval(os.environ.get("DEATHS", "[]"))

def shot(number, x):
    state = {"y": np.zeros(3, np.float32)}
    first = None
    for step in shots.steps(9, state, interval_steps=2):
        if first is None and halyard.rank() == 0:
            print("shot", len(values), number, first := step, flush=True)
        if (halyard.incarnation(), len(values), number, step) in deaths:
            shots._loops[0].wait(), shots.checkpoint.wait(), shots.group.sync()
            os.kill(os.getpid(), 9)
        state["y"] += np.sin(x + step + number) * 10.0 ** (number % 3 * 2)
        if step == 6:
            break
    for step in shots.steps(2, state):
        state["y"] *= 1.1
    return float(state["y"].sum()), state["y"]

def descend():
    x = np.full(3, float(os.environ.get("START", 1)))
    for _ in range(4):
        value, slope = shots.sum(shot, x)
        values.append(value)
        x = np.cos(x + slope)
        slope[...] = 0
        if log:
            print(value.hex(), x.tobytes().hex(), file=log)

values = []
shots.run(descend)
if log:
    log.close()
"""


class Running(WithFolder):
    def job(self, ranks: int, text: str, *options: Any, succeeds: bool = True, **environment: str) -> subprocess.CompletedProcess[str]:
        run = subprocess.run(list(map(str, [HALYARD, "run", "-n", ranks, *options, "--", *script(text)])), cwd=self.folder,
                             env=os.environ | PACKAGE | environment, text=True, capture_output=True, timeout=300)
        self.assertEqual(run.returncode == 0, succeeds, run.stdout + run.stderr)
        return run

    def log(self) -> str:
        return (self.folder / "log").read_text()


class Sums(Running):
    def test_any_groups_and_any_restarts_give_the_same_bits_and_repeat_no_saved_work(self) -> None:
        self.job(1, DESCENT, WIDTH="1")
        right = self.log()
        self.assertEqual(len(right.splitlines()), 4)
        self.job(3, DESCENT, WIDTH="1")
        self.assertEqual(self.log(), right)
        run = self.job(4, DESCENT, "--restarts", 2, WIDTH="2", DEATHS="[(0, 1, 4, 3), (1, 3, 0, 3)]")
        self.assertEqual(self.log(), right)
        expected = [(index, number, 0) for index in range(4) for number in (0, 2, 4, 6)] + [(1, 4, 2), (3, 0, 2)]
        self.assertCountEqual([tuple(map(int, line.split()[1:])) for line in run.stdout.splitlines()], expected)

    def test_a_new_job_goes_on_from_a_directory_unless_it_asks_for_other_sums(self) -> None:
        self.job(2, DESCENT, WIDTH="1")
        right = self.log()
        self.job(2, DESCENT, WIDTH="1", SAVED="saved", DEATHS="[(0, 2, 4, 1)]", succeeds=False)
        self.assertIn("sum 0 has other arguments", self.job(2, DESCENT, WIDTH="1", SAVED="saved", START="2", succeeds=False).stderr)
        self.assertIn("of 7 shots with 1 ranks each", self.job(2, DESCENT, WIDTH="2", SAVED="saved", succeeds=False).stderr)
        self.assertEqual(self.job(2, DESCENT, WIDTH="1", SAVED="saved").stdout.splitlines()[0], "shot 2 4 0")
        self.assertEqual(self.log(), right)


class ChangedModel(Running):
    def test_a_shot_does_not_resume_from_the_steps_of_other_arguments(self) -> None:
        run = self.job(1, """
            halyard.init(resilient=True)
            shots = halyard.Shots(1, interval_steps=1000)
            def shot(number, x):
                u = np.zeros(1)
                for step in shots.steps(5, {"u": u}, interval_steps=1):
                    if (halyard.incarnation(), step) == (0, 4):
                        os.kill(os.getpid(), 9)
                    u += x
                return u[0]
            print(shots.run(lambda: shots.sum(shot, 1 + halyard.incarnation())))
            """, "--restarts", 1)
        self.assertEqual(run.stdout, "10.0\n")

    def test_nor_does_a_loop_that_the_program_has_named_or_made_itself(self) -> None:
        for work in ('for step in shots.steps(5, {"u": u}, interval_steps=1, name="forward"): advance(step)',
                     'own = halyard.Checkpoint({"u": u}, group=shots.group, interval_steps=1, name="forward"); '
                     'own.run(lambda first: [(own.step(step), own.wait(), advance(step)) for step in range(first, 5)])'):
            run = self.job(1, f"""
                halyard.init(resilient=True)
                shots = halyard.Shots(1, interval_steps=1000)
                def shot(number, x):
                    u = np.zeros(1)
                    def advance(step):
                        if (halyard.incarnation(), step) == (0, 4):
                            os.kill(os.getpid(), 9)
                        u[0] += x
                    {work}
                    return u[0]
                print(shots.run(lambda: shots.sum(shot, 1 + halyard.incarnation())))
                """, "--restarts", 1)
            self.assertEqual(run.stdout, "10.0\n", work)

    def test_nor_from_those_of_a_later_loop_when_a_restart_gives_the_earlier_one_an_object(self) -> None:
        run = self.job(1, """
            halyard.init(resilient=True)
            halyard._shots._SHORT_SECONDS = float("inf")
            shots = halyard.Shots(2, interval_steps=1)
            def shot(number):
                u = np.zeros(1)
                for step in shots.steps(5, {"u": u}):
                    u += 1
                for step in shots.steps(5, {"u": u}, **({"interval_steps": 1} if number == 1 else {})):
                    if (halyard.incarnation(), number, step) == (0, 1, 4):
                        os.kill(os.getpid(), 9)
                    u += 100
                return u[0]
            print(shots.run(lambda: shots.sum(shot)))
            """, "--restarts", 1)
        self.assertEqual(run.stdout, "1010.0\n")

    def test_two_sums_of_different_names_may_have_the_same_arguments(self) -> None:
        run = self.job(1, """
            halyard.init(resilient=True)
            def shot(shots, amount):
                u = np.zeros(1)
                for step in shots.steps(5, {"u": u}, interval_steps=1):
                    if (halyard.incarnation(), amount, step) == (0, 100, 4):
                        os.kill(os.getpid(), 9)
                    u += amount
                return u[0]
            def total(name, amount):
                shots = halyard.Shots(1, name=name)
                return shots.run(lambda: shots.sum(lambda number: shot(shots, amount)))
            print(total("coarse", 1), total("fine", 100))
            """, "--restarts", 1)
        self.assertEqual(run.stdout, "5.0 500.0\n")


class LostShot(WithFolder):
    def test_a_shot_whose_own_checkpoint_is_lost_is_repeated(self) -> None:
        program = script("""
            halyard.init(resilient=True)
            shots = halyard.Shots(1, 7, directory="saved")
            def shot(number):
                u = np.zeros(1)
                for step in shots.steps(9, {"u": u}, interval_steps=2):
                    if (halyard.incarnation(), step) == (0, 5):
                        shots._loops[0].wait(), shots.checkpoint.wait(), shots.group.sync()
                        print("held")
                        time.sleep(1000)
                    u += 1
                return u[0]
            print("sum", shots.run(lambda: shots.sum(shot)))
            """)
        with Job(7, 7, environment=PACKAGE | {"HALYARD_STARTUP_TIMEOUT": "15s"}) as job:
            job.prefix = ["env", "-C", self.folder]
            job.launch_all("run", "--restarts", 3, program=program).await_matches("held", 7)
            lost = [pid for host in (2, 3, 4) for pid in (job.launchers[host].process.pid, *job.launchers[host].descendants())]
            send_signal(lost, signal.SIGSTOP)
            send_signal(lost, signal.SIGKILL)
            self.assertEqual(job.launchers[0].wait(), 0, job)
            self.assertIn("sum 9.0", job.launchers[0].out)


class WrappedSteps(Running):
    def restarted(self, steps: str) -> tuple[str, str]:
        """The sum of a shot that loops over ``steps``, and the errors. Its first run dies when step 3 has been saved."""
        run = self.job(2, f"""
            halyard.init(resilient=True)
            shots = halyard.Shots(1, 2, interval_steps=1000)
            def handed_on(steps):
                for step in steps:
                    yield step
            def shot(number):
                u = np.zeros(1)
                steps = shots.steps(6, {{"u": u}}, interval_steps=1)
                for step in {steps}:
                    u += np.sum(step)
                    if halyard.incarnation() == 0 and u[0] >= 10:
                        [loop.wait() for loop in shots._loops], shots.group.sync()
                        os.kill(os.getpid(), 9)
                return u[0]
            print(shots.run(lambda: shots.sum(shot)))
            """, "--restarts", 1)
        return run.stdout.split()[0], run.stderr

    def test_what_counts_or_collects_them_gets_all_of_them(self) -> None:
        for steps, right in {"list(steps)": "15.0", "enumerate(steps)": "30.0", "reversed(list(steps))": "15.0",
                             "[each for each in steps]": "15.0", "enumerate(handed_on(steps))": "30.0",
                             "(lambda steps: [each for _ in [0] for each in steps])(steps)": "15.0",
                             "list(steps) if halyard.rank() else steps": "15.0"}.items():
            with self.subTest(steps):
                total, errors = self.restarted(steps)
                self.assertEqual(total, right)
                self.assertIn("will repeat this loop from step 0", errors)

    def test_a_loop_inside_another_is_repeated_with_that_ones_step(self) -> None:
        run = self.job(1, """
            halyard.init(resilient=True)
            shots = halyard.Shots(1, interval_steps=1000)
            def shot(number):
                u, part, first = np.zeros(1), np.ones(1), None
                for step in shots.steps(6, {"u": u}, interval_steps=1):
                    first = step if first is None else first
                    for inner in shots.steps(3, {"part": part}, empty=True, interval_steps=1):
                        if (halyard.incarnation(), step, inner) == (0, 4, 2):
                            shots._loops[0].wait(), os.kill(os.getpid(), 9)
                        part += step
                    u += part
                for step in shots.steps(2, {"u": u}, interval_steps=1):
                    u *= 2
                return first, u[0], len(shots._loops)
            print(*shots.run(lambda: shots.sum(shot)))
            """, "--restarts", 1)
        self.assertEqual(run.stdout, "4 180.0 2\n")

    def test_a_for_statement_draws_no_warning(self) -> None:
        total, errors = self.restarted("steps")
        self.assertEqual(total, "15.0")
        self.assertNotIn("will repeat", errors)


class InnerStart(Running):
    def test_a_restart_finds_the_very_state_from_which_an_inner_loop_began(self) -> None:
        run = self.job(1, """
            halyard.init(resilient=True)
            def shot(first):
                outer.step(0)
                noise, echo = np.full(1, 1 + halyard.incarnation()), np.zeros(1)  # as if drawn at random
                forward = halyard.Checkpoint({"noise": noise}, name="forward")
                forward.run(forward.step)
                def correlate(first):
                    for step in range(first, 4):
                        backward.step(step), backward.wait()
                        if (halyard.incarnation(), step) == (0, 2):
                            os.kill(os.getpid(), 9)
                        echo[0] += noise[0]
                backward = halyard.Checkpoint({"echo": echo}, name="backward", interval_steps=1)
                backward.run(correlate)
                print(echo[0] / noise[0])
            outer = halyard.Checkpoint({})
            outer.run(shot)
            """, "--restarts", 1)
        self.assertEqual(run.stdout, "4.0\n")


class RefusedSums(Running):
    def test_no_sum_follows_one_that_an_exception_has_left(self) -> None:
        run = self.job(2, """
            halyard.init()
            shots = halyard.Shots(2)
            def search():
                try:
                    shots.sum(lambda number: 1 / number)
                except ZeroDivisionError:
                    pass
            shots.run(search)
            """, succeeds=False)
        self.assertIn("catch it inside the shot", run.stderr)

    def test_no_save_follows_a_rebinding_and_the_shot_cannot_hide_it(self) -> None:
        for caught in "KeyError", "Exception":
            run = self.job(1, f"""
                halyard.init(resilient=True)
                shots = halyard.Shots(1)
                def shot(number):
                    state = {{"u": np.zeros(1)}}
                    try:
                        for step in shots.steps(300, state, interval_steps=10):
                            state["u"] += 1
                            if step == 20:
                                state["u"] = state["u"] * 1.0
                    except {caught}:
                        return np.inf
                    return state["u"][0]
                print(shots.run(lambda: shots.sum(shot)))
                """, "--restarts", 1, succeeds=False)
            self.assertIn("has been rebound", run.stderr)
            self.assertEqual(run.stdout, "")

    def test_integers_are_summed_exactly_or_refused(self) -> None:
        def total(result: str, succeeds: bool) -> subprocess.CompletedProcess[str]:
            return self.job(1, f"""
                halyard.init()
                shots = halyard.Shots(4)
                print(shots.run(lambda: shots.sum(lambda number: {result})))
                """, succeeds=succeeds)
        self.assertEqual(total("np.array([-9, 0, 31], np.int8)", True).stdout.strip("[]\n").split(), ["-36", "0", "124"])
        for result in "np.array([1, 10**9], np.int32)", "np.array([-33], np.int8)", "np.uint8(64)":
            self.assertIn("does not fit", total(result, False).stderr)
        self.assertIn("booleans", total("np.ones(2, bool)", False).stderr)

    def test_a_sum_whose_save_has_failed_may_be_asked_for_again(self) -> None:
        run = self.job(1, """
            halyard.init(resilient=True)
            shots = halyard.Shots(3, interval_steps=1)
            begin_round, failures = shots._begin_round, {3, 7} if halyard.incarnation() == 0 else set()
            def begin_on_a_full_disk(step):
                if step in failures:
                    failures.remove(step)
                    raise halyard.NoResources("the disk is full")
                begin_round(step)
            shots._begin_round = begin_on_a_full_disk
            def descend():
                sums = []
                while len(sums) < 5:
                    if (halyard.incarnation(), len(sums)) == (0, 4):
                        shots.checkpoint.wait(), os.kill(os.getpid(), 9)
                    try:
                        sums.append(shots.sum(lambda number, x: number + x, 10 * len(sums)))
                    except halyard.NoResources:
                        pass
                return sums
            print(shots.run(descend))
            """, "--restarts", 1)
        self.assertEqual(run.stdout, "[3, 33, 63, 93, 123]\n")

    def test_each_mistake_is_named(self) -> None:
        for work, words in {"shots.sum(lambda number, x: x, halyard.rank())": "the ranks differ in the arguments",
                            "shots.sum(lambda number: np.zeros(number + 1))": "results of the same shapes",
                            "shots.sum(lambda number: [1.0])": "not list",
                            "shots.sum(lambda number: shots.sum(abs))": "not inside a shot",
                            "shots.sum(lambda number: len(list(zip(shots.steps(3, {}), shots.steps(3, {})))))": "must run in turn",
                            "shots.sum(lambda number: len(list(steps := shots.steps(3, {})) + list(steps)))": "only once",
                            "shots.steps(3, {})": "only a shot may call steps",
                            "halyard.Checkpoint({})": "only a shot may make a Checkpoint"}.items():
            with self.subTest(work):
                run = self.job(2, f"halyard.init(); shots = halyard.Shots(2); shots.run(lambda: {work})", succeeds=False)
                self.assertIn(words, run.stderr)


SNAPSHOTS = """
def count_snapshots(state, empty=None, is_repeatable=False, **options):
    checkpoint = halyard.Checkpoint(state, **options)
    if is_repeatable:
        checkpoint.mark_repeatable()
    if empty is not None:
        checkpoint.mark_empty(*empty)
    before = snapshots()
    checkpoint.run(lambda first: print(snapshots() > before, *(int(array.any()) for array in state.values())))
    checkpoint.close()

def snapshots():
    return open("/proc/self/maps").read().count("halyard-checkpoint")

def fresh():
    return {"u": np.ones(1000), "v": np.ones(1000)}

halyard.init(resilient=True)
"""


class ShortShots(Running):
    def test_shots_have_checkpoint_objects_only_until_they_have_proved_short(self) -> None:
        run = self.job(1, """
            halyard.init(resilient=True)
            clock, state = [0], {"u": halyard.Levels(np.ones(3), np.ones(3)), "v": np.ones(3)}
            time.monotonic = lambda: clock[0]
            def shot(number, seconds):
                clock[0] += seconds * (number == 1)
                steps = []
                for step in shots.steps(2, state, empty=["u"]):
                    steps.append((step, len(halyard._job.open_checkpoints)))
                assert not state["u"][1].any() and state["v"].all()
                state["u"][1] += 1
                print(steps[1][1] - 1, end="")
            shots = halyard.Shots(3)
            shots.run(lambda: [shots.sum(shot, seconds) for seconds in (0, 5, 0, 0)])
            """)
        self.assertEqual(run.stdout.strip(), "100" "001" "110" "000")

    def protected(self, sums: list[tuple[int, int]]) -> str:
        """Which of these sums, each of one shot with so many steps and seconds, have a checkpoint object."""
        return self.job(1, f"""
            halyard.init(resilient=True)
            clock = [0]
            time.monotonic = lambda: clock[0]
            def shot(number, steps, seconds):
                clock[0] += seconds
                objects = []
                for _ in shots.steps(steps, {{"u": np.ones(3)}}):
                    objects.append(len(halyard._job.open_checkpoints) - 1)
                print(max(objects), end="")
            shots = halyard.Shots(1)
            shots.run(lambda: [shots.sum(shot, *each) for each in {sums}])
            """).stdout.strip()

    def test_long_shots_that_take_turns_with_short_ones_get_objects(self) -> None:
        self.assertEqual(self.protected([(2, 0), (2, 5)] * 5)[1::2], "00111")

    def test_a_round_that_outlasts_the_interval_is_saved_at_once(self) -> None:
        run = self.job(2, """
            halyard.init(resilient=True)
            clock, saved = [0], []
            time.monotonic = lambda: clock[0]
            def shot(number, index):
                clock[0] += 1e6 * (number == 1 and index >= 3)
                shots.checkpoint.wait()
                saved.append(shots.checkpoint.info.saved_step)
            shots = halyard.Shots(2)
            shots.run(lambda: [shots.sum(shot, index) for index in range(7)])
            assert saved[4:] == [4, 5, 6], saved
            """, "--restarts", 1)
        self.assertNotIn("restarting", run.stderr)

    def test_a_loop_with_more_steps_than_have_proved_short_gets_an_object(self) -> None:
        self.assertEqual(self.protected([(2, 0), (2, 0), (9, 5), (2, 0), (9, 5), (3, 0), (3, 0)]), "1011110")

    def test_an_inner_loop_whose_start_is_repeatable_makes_no_snapshot_unless_it_has_an_interval(self) -> None:
        run = self.job(1, SNAPSHOTS + "halyard.Checkpoint({}).run(lambda first: [count_snapshots(fresh(), None, True, "
                       "name=f'{steps}', interval_steps=steps) for steps in (0, 100)])", "--restarts", 1)
        self.assertEqual(run.stdout.splitlines(), ["False 1 1", "True 1 1"])

    def test_nor_does_a_task_or_a_later_loop_that_starts_all_empty(self) -> None:
        run = self.job(1, SNAPSHOTS + "for empty in None, [], ['u', 'v'], ['v']: count_snapshots(fresh(), empty, name=f'{empty}')",
                       "--restarts", 1, "--tasks", 1, "--ranks-per-task", 1)
        self.assertEqual(run.stdout.replace("[task 0] ", "").splitlines(), ["False 1 1", "False 0 0", "False 0 0", "True 1 0"])

    def test_but_such_a_loop_saves_the_length_of_a_declared_file(self) -> None:
        run = self.job(1, SNAPSHOTS + "with halyard.open_file('log'): [count_snapshots(fresh(), [], name=name) for name in 'ab']",
                       "--restarts", 1)
        self.assertEqual(run.stdout.splitlines()[-1], "True 0 0")

    def test_an_empty_entry_that_is_restored_keeps_its_values(self) -> None:
        for rejoins in False, True:
            run = self.job(2, f"""
                halyard.init(resilient=True, will_rejoin={rejoins})
                state = {{"sum": np.full(1, 77)}}
                def work(first):
                    for step in range(first, 30):
                        checkpoint.step(step), checkpoint.wait(), halyard.world.sync()
                        if (halyard.rank(), halyard.incarnation(), step) in ((1, 0, 5), (1, 1, 25)):
                            os.kill(os.getpid(), 9)
                        state["sum"] += step
                while True:
                    try:
                        checkpoint = halyard.Checkpoint(state, interval_steps=10)
                        checkpoint.mark_empty("sum")
                        checkpoint.run(work)
                        break
                    except halyard.PeerFailed:
                        halyard.rejoin()
                print(state["sum"][0])
                """, "--restarts", 2)
            self.assertEqual(run.stdout.split(), ["435"] * 2)


class InversionExample(WithFolder):
    def test_it_lowers_the_misfit_and_gives_the_same_bits_through_a_lost_host(self) -> None:
        if subprocess.run([PYTHON, "-c", "import scipy"], capture_output=True).returncode:
            self.skipTest(f"{PYTHON} has no SciPy")
        example = ROOT / "examples/python/inversion.py"
        self.assertLessEqual(len(re.findall(r"(?m)# \+$", example.read_text())), 10)
        command = PYTHON, example, "--shots", 4, "--iterations", 6
        calm = self.output_of(HALYARD, "run", "-n", 2, "--", *command, **PACKAGE)
        self.assertLess(float(re.findall(r"misfit +([\d.]+)%", calm)[-1]), 30)
        picture = (self.folder / "inversion.png").read_bytes()
        (self.folder / "inversion.png").unlink()
        hit = self.output_of(ROOT / "scripts/lose-a-host", BUILD / "bin", "evaluation   2", *command, **PACKAGE)
        self.assertIn("Killing host 0", hit)
        self.assertIn(calm.splitlines()[-1], hit.splitlines())
        self.assertEqual((self.folder / "inversion.png").read_bytes(), picture)


if __name__ == "__main__":
    unittest.main()
