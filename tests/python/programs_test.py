"""Whole Python programs, as a user starts, interrupts and installs them. PYTHON names an interpreter with NumPy."""
import os
import random
import subprocess
import tempfile
import textwrap
import time
import unittest
from pathlib import Path

from harness import LoopbackJob

ROOT = Path(__file__).resolve().parents[2]
BUILD = Path(os.environ["BINARIES"]).parent
PYTHON = os.environ["PYTHON"]
PACKAGE = {"PYTHONPATH": str(BUILD / "python"), "PYTHONUNBUFFERED": "1", "PYTHONDONTWRITEBYTECODE": "1"}
WAVE = ROOT / "examples/python/wave2d.py"


def script(text):
    return PYTHON, "-c", "import halyard, numpy as np, os, sys, time\n" + textwrap.dedent(text)


def start(ranks, command, restarts=0, **more):
    return LoopbackJob(["run"], ["-n", ranks, "--restarts", restarts, "--", *command], **PACKAGE, **more)


class WithFolder(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def output_of(self, *command, **environment):
        run = subprocess.run(list(map(str, command)), env=os.environ | environment, cwd=self.folder, text=True,
                             capture_output=True, stdin=subprocess.DEVNULL, timeout=LoopbackJob.LONGEST)
        self.assertEqual(run.returncode, 0, run.stdout + run.stderr)
        return run.stdout


class Endings(unittest.TestCase):
    def test_a_program_that_forgets_to_finalize_ends_well_once(self):
        with start(3, script("halyard.init(); halyard.world.barrier(); print('done')"), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines, job.errors), (0, ["done"] * 3, []), job)

    def test_an_exception_at_one_rank_is_a_failure_at_the_others(self):
        with start(3, script("""
            halyard.init()
            assert halyard.rank() != 1, "my own bug"
            try:
                halyard.world.barrier()
            except halyard.PeerFailed as error:
                print("lost", error.rank)
            """)) as job:
            self.assertEqual((job.finish(), job.count("lost")), (1, 2), job)
            self.assertIn("lost 1", job.lines)
            self.assertIn("rank 1", job.errors[-1])

    def test_symmetric_arrays_can_be_read_after_the_job_and_in_a_forked_child(self):
        with start(2, script("""
            halyard.init()
            array = halyard.zeros(1 << 20)
            array += 2
            if os.fork() == 0:
                sys.exit()
            assert os.wait()[1] == 0
            halyard.finalize()
            print(array.sum())
            """)) as job:
            self.assertEqual((job.finish(), job.lines, job.errors), (0, ["2097152.0"] * 2, []), job)

    def test_an_exit_with_an_error_in_the_middle_of_the_steps_ends_the_job(self):
        with start(3, script("""
            halyard.init(resilient=True)
            grid = halyard.Grid(30)
            checkpoint = halyard.Checkpoint({"u": grid.add_field(grid.zeros(1), 1).array})
            grid.commit()
            def work(first):
                for step in range(first, 100):
                    checkpoint.step(step)
                    if (halyard.rank(), step) == (1, 50):
                        sys.exit("bad input")
                    grid.exchange()
                print("done")
            checkpoint.run(work)
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (1, []), job)
            self.assertIn("rank 1 exited with status 1", job.errors[-1])

    def test_an_abort_gives_the_job_its_status(self):
        with start(3, script("halyard.init(); halyard.abort(7) if halyard.rank() == 2 else time.sleep(600)")) as job:
            self.assertEqual(job.finish(), 7, job)


class Interrupts(unittest.TestCase):
    """Rank 0 blocks for good, and gets SIGINT. Rank 1 is alive, and does not take part."""

    def interrupted(self, call, afterwards="pass"):
        job = self.enterContext(start(2, script(f"""
            import signal, threading
            signal.signal(signal.SIGINT, signal.default_int_handler)  # a test runner may have had it ignored
            halyard.init()
            word = halyard.signals()
            halo = halyard.Halo([halyard.Edge(1 - halyard.rank(), 8)])
            if halyard.rank() == 1:
                halyard.wait(word, "==", 1)
                sys.exit()
            threading.Timer(1, os.kill, [os.getpid(), signal.SIGINT]).start()
            try:
                {call}
            except KeyboardInterrupt:
                print("caught")
                {afterwards}
            """), HALYARD_GRACE="1s"))
        return job.finish(), job

    def test_an_interrupted_wait_leaves_the_job_usable(self):
        status, job = self.interrupted("halyard.wait(word, '==', 1)", "halyard.signal(word, 1, rank=1)")
        self.assertEqual((status, job.lines), (0, ["caught"]), job)

    def test_an_interrupted_collective_call_raises_and_the_others_are_told(self):
        for call in "halyard.world.barrier()", "halo.outbox(0); halo.start(); halo.wait()":
            status, job = self.interrupted(call, "assert halyard.is_out(); time.sleep(0.2)")
            self.assertEqual(job.lines, ["caught"], job)
            self.assertIn("PeerFailed", "".join(job.errors))
            self.assertNotEqual(status, 0)

    def test_an_interrupted_finalize_ends_the_process(self):
        status, job = self.interrupted("halyard.finalize()")
        self.assertIn("KeyboardInterrupt", job.errors, job)
        self.assertNotEqual(status, 0)


class Recovery(WithFolder):
    def wave(self, ranks, *arguments, **more):
        with start(ranks, ["env", "-C", self.folder, PYTHON, WAVE, "--steps", 200, *arguments], restarts=1, **more) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.lines, (self.folder / "wave.png").read_bytes()

    def test_the_example_draws_the_same_picture_after_a_rank_is_killed(self):
        (_, result), picture = self.wave(1)
        self.assertGreater(len(picture), 10000)
        for hosts, victim in (1, 2), (3, 0):
            lines, again = self.wave(6, "--crash", victim, hosts=hosts)
            self.assertEqual((lines[-1], again), (result, picture))
            self.assertRegex(lines[-2], "starting at step (50|100)$")

    def test_kills_at_random_moments_change_no_bit(self):
        """The ranks step until told to stop, and then compare their state with that of one process that did it all."""
        stop, dice = self.folder / "stop", random.Random(7)
        with start(6, script(f"""
            halyard.init(resilient=True)
            initial = np.random.default_rng(1).integers(0, 1 << 63, (48, 40), "uint64")
            grid = halyard.Grid(initial.shape, periodic=True)
            state = dict(u=grid.zeros(1, "uint64"), new=grid.zeros(1, "uint64"))
            field = grid.add_field(state["u"], 1)
            grid.commit()
            state["u"][field.owned] = initial[grid.block.slices]
            checkpoint = halyard.Checkpoint(state, interval_steps=7)
            def mixed(u):
                return 3 * u[1:-1, 1:-1] + (u[2:, 1:-1] ^ u[:-2, 1:-1] >> 7) + (u[1:-1, 2:] ^ u[1:-1, :-2] >> 5)
            def work(first):
                for step in range(first, 1 << 60):
                    checkpoint.step(step)
                    field.bind(state["u"])
                    if step == first + 20 and halyard.rank() == 0:
                        print("stepping")
                    if step % 20 == 0 and halyard.world.allreduce(int(os.path.exists("{stop}"))):
                        break
                    grid.exchange()
                    state["new"][field.owned] = mixed(state["u"])
                    state["u"], state["new"] = state["new"], state["u"]
                whole = initial
                for _ in range(step):
                    whole = mixed(np.pad(whole, 1, "wrap"))
                print("right" if (field.array[field.owned] == whole[grid.block.slices]).all() else "wrong")
            checkpoint.run(work)
            """), restarts=8, hosts=3, OMP_NUM_THREADS="1") as job:
            for kill in range(8):
                job.wait_for("stepping", kill + 1)
                time.sleep(dice.uniform(0, 0.02))
                job.kill(dice.randrange(6))
            job.wait_for("stepping", 9)
            stop.touch()
            self.assertEqual((job.finish(), job.count("right"), job.count("wrong")), (0, 6, 0), job)

    def test_a_newcomers_mistakes_are_explained_in_pythons_own_terms(self):
        for text, advice in (
                ("halyard.init(); halyard.Checkpoint({})", "init(resilient=True)"),
                ("halyard.init(resilient=True); halyard.Checkpoint({'time': 0.0})", "an array of one element"),
                ("halyard.init(resilient=True); halyard.world.barrier(); os._exit(1)",
                 "from the set-up into the checkpoint loop")):
            with self.subTest(advice), start(1, script(text), restarts=1) as job:
                self.assertEqual(job.finish(), 1, job)
                self.assertIn(advice, "".join(job.errors))

    def test_a_new_job_resumes_from_a_directory_only_with_the_same_blocks_and_types(self):
        def run(placement="last_fastest", dtype="float64"):
            with start(4, script(f"""
                halyard.init(resilient=True)
                state = {{"u": np.zeros((4, 4), "{dtype}")}}
                checkpoint = halyard.Checkpoint(state, directory="{self.folder}", interval_steps=5)
                grid = halyard.Grid((8, 8), blocks=(2, 2), placement="{placement}")
                def work(first):
                    for step in range(first, 7):
                        checkpoint.step(step)
                        state["u"] += 1
                    checkpoint.wait()
                    return first
                print(checkpoint.run(work), int(state["u"].max()))
                """)) as job:
                return job.lines if job.finish() == 0 else "".join(job.errors)

        self.assertEqual([run(), run()], [["0 7"] * 4, ["5 7"] * 4])
        self.assertIn("Mismatch", run(placement="first_fastest"))
        self.assertIn("Mismatch", run(dtype="int64"))

    def test_a_loop_of_the_programs_own(self):
        with start(3, script("""
            halyard.init(resilient=True)
            if halyard.incarnation() > 0:
                halyard.world.recover()
            elif halyard.rank() == 1:
                os._exit(3)
            while True:
                try:
                    print(halyard.world.allreduce(halyard.incarnation() + 1))
                    break
                except halyard.PeerFailed:
                    assert halyard.world.recover()
            """), restarts=1) as job:
            self.assertEqual((job.finish(), job.lines), (0, ["4"] * 3), job)


class Starting(WithFolder):
    def test_with_no_launcher(self):
        self.assertEqual(self.output_of(*script("halyard.init(); print(halyard.rank(), halyard.size())"), **PACKAGE), "0 1\n")

    def test_from_mpi4py_communicators(self):
        if subprocess.run([PYTHON, "-c", "import mpi4py"], capture_output=True).returncode:
            self.skipTest(f"{PYTHON} has no mpi4py")
        output = self.output_of("mpirun.openmpi", "--oversubscribe", "--mca", "btl", "self,vader", "-n", 4, *script("""
            from mpi4py import MPI
            rank = MPI.COMM_WORLD.rank
            halyard.init(MPI.COMM_WORLD.Split(rank % 2))
            sums = MPI.COMM_WORLD.gather(halyard.world.allreduce(rank))
            if rank == 0:
                print(sums)
            """), **PACKAGE, TMPDIR=str(self.folder), OMPI_ALLOW_RUN_AS_ROOT="1", OMPI_ALLOW_RUN_AS_ROOT_CONFIRM="1")
        self.assertEqual(output, "[2, 4, 2, 4]\n")


class Installing(WithFolder):
    SUM = "import halyard; halyard.init(); total = halyard.world.allreduce(1); halyard.rank() or print(total)"

    def test_an_installation_can_be_moved(self):
        self.output_of("cmake", "--install", BUILD, "--prefix", self.folder / "first")
        prefix = (self.folder / "first").rename(self.folder / "moved")
        (packages,) = prefix.glob("lib/python3*/*-packages")
        self.assertEqual(self.output_of(prefix / "bin/halyard", "run", "-n", 2, "--", PYTHON, "-c", self.SUM,
                                        PYTHONPATH=str(packages)), "2\n")

    def test_pip_installs_the_package_and_the_command_offline(self):
        self.output_of(PYTHON, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
        python = self.folder / "venv/bin/python"
        self.output_of(python, "-m", "pip", "install", "--no-index", "--no-cache-dir", "--ignore-installed", "--no-deps",
                       "--config-settings", f"build-dir={BUILD}", ROOT, PYTHONDONTWRITEBYTECODE="1")
        self.assertEqual(self.output_of(self.folder / "venv/bin/halyard", "run", "-n", 2, "--", python, "-c", self.SUM), "2\n")

    def test_the_type_hints_are_right(self):
        if subprocess.run([PYTHON, "-c", "import mypy"], capture_output=True).returncode:
            self.skipTest(f"{PYTHON} has no mypy")
        self.output_of(PYTHON, "-m", "mypy", "--config-file", ROOT / "pyproject.toml", ROOT / "bindings/python/halyard")


if __name__ == "__main__":
    unittest.main()
