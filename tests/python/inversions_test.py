"""Whole inversions with halyard.Shots: killed at every step, and taken up by later jobs."""
import subprocess
import textwrap
import unittest

from shots_test import Running

# Incarnation i dies at place i, or at the next if it resumes beyond that, and the ranks take turns. Any other order of the terms gives other bits.
EVERY_STEP = """
halyard.init(resilient=True)
has_own_checkpoints, ITERATIONS, ROUNDS, STEPS = os.environ["OWN"] == "yes", 2, 2, 3
if not has_own_checkpoints:
    halyard._shots._Lengths.needs_object = lambda *_: False
options = {"interval_steps": 1} if has_own_checkpoints else {}
shots = halyard.Shots(2 * ROUNDS, 2, interval_steps=1)
grid = halyard.Grid((8,), group=shots.group)
wave = halyard.Levels(grid.zeros(ghost=1), grid.zeros(ghost=1))
field = grid.add_field(wave, ghost=1)
grid.commit()
stored = np.zeros((STEPS, 4))
log = halyard.open_file("log") if halyard.rank() == 0 else None
in_a_sum = [(turn, loop, step) for turn in range(ROUNDS) for loop in range(2) for step in range(STEPS + 1)] + [(ROUNDS, 0, 0)]
places = [(iteration, *place) for iteration in range(ITERATIONS) for place in in_a_sum] if os.environ.get("KILLS") else []

def reach(*place):
    if halyard.incarnation() < len(places) and (iteration, *place) >= places[halyard.incarnation()] and halyard.rank() == halyard.incarnation() % 4:
        os.kill(os.getpid(), 9)

def advance(step, speed, force):
    grid.exchange(wave[step])
    u = wave[step]
    wave[step + 1][1:-1] = 2 * u[1:-1] - wave[step - 1][1:-1] + speed * (u[2:] - 2 * u[1:-1] + u[:-2]) + force

def one_shot(shot, model):
    speed, gradient, first_steps = model[grid.block.slices], grid.zeros(ghost=1), []
    for step in shots.steps(STEPS, {"wave": wave, "stored": stored}, empty=True, **options):
        reach(shot // 2, 0, step), first_steps.append(step)
        advance(step, speed, np.sin(shot + step + speed) * 10.0 ** (shot % 3 * 3 - 6))
        stored[step] = wave[step + 1][1:-1]
    reach(shot // 2, 0, STEPS)
    for step in shots.steps(STEPS, {"wave": wave, "gradient": gradient}, empty=True, **options):
        reach(shot // 2, 1, step)
        advance(step, speed, stored[-1 - step])
        gradient[1:-1] += wave[step + 1][1:-1] * stored[-1 - step]
    reach(shot // 2, 1, STEPS)
    if first_steps[0] > 0:
        print("resumed in a shot", flush=True)
    return shots.group.allreduce(float(np.square(stored).sum())), field.gather(gradient, root=0)

def invert():
    global iteration
    model = np.linspace(0.2, 0.4, 8)
    for iteration in range(ITERATIONS):
        misfit, gradient = shots.sum(one_shot, model)
        model -= 0.01 * np.tanh(gradient)
        if log:
            print(misfit.hex(), model.tobytes().hex(), file=log)
        reach(ROUNDS, 0, 0)

shots.run(invert)
if log:
    log.close()
    print("deaths", halyard.incarnation())
"""


class Killing(Running):
    def killed(self, own: str) -> str:
        self.job(4, EVERY_STEP, OWN=own)
        right = self.log()
        self.assertEqual(len(right.splitlines()), 2)
        output = self.job(4, EVERY_STEP, "--restarts", 100, OWN=own, KILLS="yes").stdout
        self.assertEqual(self.log(), right)
        self.assertIn("deaths 34", output)
        return output


class KilledAtEveryStep(Killing):
    def test_with_the_checkpoints_of_its_shots(self) -> None:
        self.assertIn("resumed in a shot", self.killed("yes"))


class KilledAtEveryUnsavedStep(Killing):
    def test_without_the_checkpoints_of_its_shots(self) -> None:
        self.assertNotIn("resumed in a shot", self.killed("no"))


BANDS = """
import functools, types
halyard.init(resilient=True)
shots = halyard.Shots(2, directory="saved", description="bands", interval_steps=1)
bands, config, table, data = eval(os.environ["BANDS"]), types.SimpleNamespace(), {"calls": 0}, np.ones((4, 4))

def residual(shot, model, band):
    return model - shot - 1 / band

class Problem:
    __slots__ = "band"
    def __call__(self, shot, model):
        return residual(shot, model, self.frequency)
    frequency = property(lambda self: self.band)

def counted(shot, model):
    table["calls"] += 1
    return residual(shot, model, table["band"])

def invert():
    global band
    model, problem, replayed = 0.0, Problem(), 0
    for band in bands:
        own = config.band = table["band"] = problem.band = band
        data[1::2], os.environ["BAND"] = band, str(band)
        model -= 0.1 * shots.sum(FUNCTION, model)
        replayed += shots.is_replayed
    if halyard.rank() == 0:
        print(replayed, model)

shots.run(invert)
"""
WAYS_TO_GIVE_A_BAND = [
    "functools.partial(residual, band=band)", "lambda shot, model, band=band: residual(shot, model, band)",
    "lambda shot, model: residual(shot, model, own)", "lambda shot, model: residual(shot, model, band)",
    "lambda shot, model: residual(shot, model, config.band)", "lambda shot, model: residual(shot, model, data.T[0, 1])", "problem", "counted",
    "lambda shot, model: residual(shot, model, int(os.environ['BAND']))",
    "(lambda shot, model: residual(shot, model, 1)) if band == 1 else (lambda shot, model: residual(shot, model, 8))"]


class OtherFunctions(Running):
    def bands(self, function: str, bands: list[int], succeeds: bool = True, **environment: str) -> subprocess.CompletedProcess[str]:
        return self.job(2, BANDS.replace("FUNCTION", function), succeeds=succeeds, BANDS=str(bands), **environment)

    def test_a_later_job_goes_on_only_if_it_has_the_same_bands_first(self) -> None:
        for function in WAYS_TO_GIVE_A_BAND:
            with self.subTest(function):
                self.setUp()
                self.bands(function, [1, 1, 8, 8])
                self.assertIn("sum 2 has another function", self.bands(function, [1, 1, 1, 8, 8, 8], False, HALYARD_SAME_WORK="on").stderr)
                self.assertEqual(self.bands(function, [1, 1, 8, 8, 8]).stdout.split()[0], "3")

    def test_another_band_in_the_same_place_is_refused(self) -> None:
        self.bands("problem", [1, 8, 8])
        self.assertIn("sum 0 has another function", self.bands("problem", [2, 8, 8], False).stderr)
        self.assertIn("sum 1 has another function", self.bands("problem", [1, 4, 4], False).stderr)

    def test_edited_code_needs_the_users_word_once(self) -> None:
        function, first, edited = "eval(os.environ['SHOT'])", "lambda shot, model: model - shot", "lambda shot, model: model - shot + 0"
        self.bands(function, [1, 1], SHOT=first)
        self.assertIn("the code of the function differs", self.bands(function, [1, 1, 1], False, SHOT=edited).stderr)
        self.bands(function, [1, 1, 1], SHOT=edited, HALYARD_SAME_WORK="on")
        self.assertEqual(self.bands(function, [1, 1, 1, 1], SHOT=edited).stdout.split()[0], "2")

    def test_clocks_counters_and_scratch_arrays_refuse_nothing(self) -> None:
        program = textwrap.dedent("""
            import functools, logging, weakref
            halyard.init(resilient=True)
            shots = halyard.Shots(4, directory="saved", description="noise", interval_steps=1)
            started, seconds, cache, log, calls = time.time(), [], {}, logging.getLogger(str(os.getpid())), 0
            gone = weakref.proxy(set())
            def one_shot(shot, model, scratch, gone=gone):
                global calls
                calls += 1
                scratch[...] = cache.setdefault(shot, np.full(3, shot)) + model
                log.debug("%d after %f and %f", calls, time.time() - started, time.time() - began)
                seconds.append(time.time() - began)
                return scratch.sum()
            def invert():
                global began
                model, replayed, scratch = 0.0, 0, np.random.rand(3)
                for iteration in range(int(os.environ["ITERATIONS"])):
                    began = time.time()
                    model -= 0.01 * shots.sum(functools.partial(one_shot, scratch=scratch), model)
                    replayed += shots.is_replayed
                    seconds.clear()
                    if (halyard.rank(), halyard.incarnation(), iteration) == (1, 0, 1):
                        os.kill(os.getpid(), 9)
                if halyard.rank() == 0:
                    print(replayed)
            shots.run(invert)
            """)
        self.job(2, program, "--restarts", 1, ITERATIONS="4")
        self.assertEqual(self.job(2, program, "--restarts", 1, ITERATIONS="6").stdout, "3\n")


if __name__ == "__main__":
    unittest.main()
