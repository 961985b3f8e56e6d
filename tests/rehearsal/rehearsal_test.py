"""halyard run --rehearse. Each program has 12 steps, and so is restarted at steps 5 and 6."""
import os
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any

from harness import LoopbackJob, program, test_program

ROOT = Path(__file__).resolve().parents[2]
RING = test_program("rehearsal_ring")


class Test(unittest.TestCase):
    def setUp(self) -> None:
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.environment = os.environ | {"TMPDIR": str(self.folder), "PYTHONDONTWRITEBYTECODE": "1",
                                         "PYTHONPATH": str(Path(os.environ["BINARIES"]).parent / "python")}

    def tearDown(self) -> None:
        self.assertEqual(list(self.folder.glob("halyard-rehearsal*")), [])

    def run_job(self, *words: str, **more: Any) -> subprocess.CompletedProcess[str]:
        return subprocess.run([program("halyard"), "run", "-n", "3", *words], cwd=self.folder, env=self.environment, text=True,
                              capture_output=True, timeout=4 * LoopbackJob.LONGEST, **more or {"stdin": subprocess.DEVNULL})

    def expect(self, status: int, verdict: str, *words: str, **more: Any) -> subprocess.CompletedProcess[str]:
        run = self.run_job("--rehearse", *words, **more)
        self.assertEqual(run.returncode, status, run.stderr)
        self.assertRegex(run.stderr.splitlines()[-1], verdict, run.stderr)
        return run

    def expect_a_pass(self, *words: str, restarts: int = 3, **more: Any) -> subprocess.CompletedProcess[str]:
        run = self.expect(0, "rehearsal passed", *words, **more)
        self.assertEqual(run.stderr.count("restarting every rank"), restarts, run.stderr)
        return run


class InC(Test):
    command = [RING]

    def test_the_right_program_passes(self) -> None:
        self.expect_a_pass(*self.command, "right")

    def test_an_array_that_is_left_out_is_found_where_it_first_matters(self) -> None:
        self.expect(1, "a restart changes the state: rank 0's array 'even.*' first differs at step 6 .* from step 5; add every",
                    *self.command, "no-odd")

    def test_swapped_variables_are_found_though_the_program_saves_only_at_even_steps(self) -> None:
        self.expect(1, "a restart changes the state: rank 0's array 'even.*' first differs at step 6 .* from step 5; add every",
                    *self.command, "swapped")


class InFortran(InC):
    command = [test_program("rehearsal_fibonacci")]


class InPython(InC):
    command = [os.environ.get("PYTHON", ""), str(Path(__file__).with_name("fibonacci.py"))]

    def test_a_result_that_is_printed_again_with_another_value_is_found(self) -> None:
        command = self.command[0], str(Path(__file__).with_name("late_sum.py"))
        self.expect_a_pass(*command, "u", "total")
        self.expect(1, 'after each loop.* no longer prints "total 42', *command, "u")

    def test_the_example_passes(self) -> None:
        self.expect_a_pass(self.command[0], str(ROOT / "examples/python/wave2d.py"), "--steps", "60")


class OtherWords(Test):
    def test_a_result_that_is_printed_again_in_other_words_is_found(self) -> None:
        self.environment["IN_WORDS"] = "1"
        self.expect(1, 'after each loop.* print "total False', os.environ["PYTHON"], str(Path(__file__).with_name("late_sum.py")), "u")

    def test_a_restart_in_a_later_loop_does_not_excuse_it(self) -> None:
        self.environment["SECOND_LOOP"] = "1"
        command = os.environ["PYTHON"], str(Path(__file__).with_name("late_sum.py"))
        self.expect_a_pass(*command, "u", "total", restarts=6)
        self.expect(1, 'after each loop.* no longer prints "total 42', *command, "u")
        self.test_a_result_that_is_printed_again_in_other_words_is_found()


class Results(Test):
    def test_a_line_that_only_a_restart_prints_after_the_last_step(self) -> None:
        self.expect(1, 'odd step.* only then does rank . print "too few samples"', RING, "complains", "announces")

    def test_a_sum_beside_a_time(self) -> None:
        self.expect(1, r'odd step.* only then does rank . print "sum \d+ after 7 steps', RING, "no-sum", "quiet", "summary")
        self.expect(1, r'odd step.* print "sum \d+ min 1', RING, "no-sum", "quiet", "rate")

    def test_a_right_program_may_tell_of_a_restart_and_time_its_own_steps(self) -> None:
        self.expect_a_pass(RING, "announces", "summary", "rate", "units")

    def test_a_file_that_takes_the_output_gets_no_mark(self) -> None:
        self.expect_a_pass("sh", "-c", f"{RING} >printed-$HALYARD_RANK")
        self.assertRegex((self.folder / "printed-0").read_text(), r"\Asum \d+\n\Z")

    def test_a_sum_that_is_appended_to_a_file(self) -> None:
        (self.folder / "out").mkdir()
        self.expect_a_pass(RING, "sum-in-a-file", "appends")
        self.expect(1, "odd step.* the file out/sum differs", RING, "no-sum", "sum-in-a-file", "appends")

    def test_a_sum_in_a_linked_folder(self) -> None:
        for name, target in ("out", self.enterContext(tempfile.TemporaryDirectory())), ("out/circle", self.folder), ("root", "/"):
            (self.folder / name).symlink_to(target)
        self.expect(1, "odd step.* the file out/sum differs", RING, "no-sum", "sum-in-a-file")

    def test_a_flag_that_is_left_out_and_shows_only_in_what_a_file_lacks(self) -> None:
        (self.folder / "main.py").write_text("""if True:
            import os, sys, numpy, halyard
            halyard.init(resilient=True)
            checkpoint = halyard.Checkpoint({"u": numpy.zeros(1)}, interval_steps=100)
            def work(first):
                is_recording = first > 3 and sys.argv[1] != "forgets"
                traces = os.open("traces", os.O_WRONLY | os.O_CREAT * (sys.argv[1] != "needs it"))
                halyard.add_file("traces")
                for step in range(first, 12):
                    checkpoint.step(step)
                    is_recording |= step == 3
                    is_recording and os.pwrite(traces, b"x", step)
            checkpoint.run(work)
            halyard.finalize()""")
        for _ in "new", "left by the last rehearsal":
            self.expect(1, "the file traces differs", os.environ["PYTHON"], "main.py", "forgets")
        self.assertIn("since the program needs them to be there: traces", self.expect(0, "passed", os.environ["PYTHON"], "main.py", "needs it").stderr)
        self.assertEqual(([each.name for each in self.folder.glob(".halyard*")], (self.folder / "traces").read_bytes()), ([], b"\0" * 3 + b"x" * 9))


class RepeatedSteps(Test):
    LONGER = "odd step.* the file traces differs: it is longer.* halyard_file_open"

    def test_a_line_for_each_step_is_found_though_every_step_is_saved(self) -> None:
        self.expect(1, self.LONGER, RING, "traces", "always-saves")

    def test_so_is_one_for_every_few_steps_in_a_file_that_each_run_appends_to(self) -> None:
        self.expect(1, self.LONGER, RING, "sparse-traces", "appends")

    def test_so_is_one_that_shows_the_time(self) -> None:
        self.expect(1, self.LONGER, RING, "traces", "dated")

    def test_a_set_up_that_empties_the_file_is_given_the_same_cure(self) -> None:
        self.expect(1, "the file traces differs: it is shorter.* halyard_file_open", RING, "traces", "empties")

    def test_a_file_that_is_said_not_to_matter_is_named_and_not_compared(self) -> None:
        self.environment["HALYARD_IGNORE_FILES"] = "tra*"
        self.assertIn("HALYARD_IGNORE_FILES names them: traces", self.expect_a_pass(RING, "traces").stderr)

    def test_a_loop_by_hand_of_a_few_calls_is_restarted(self) -> None:
        for saves, restarts in ("one-save", 1), ("two-saves", 2), ("three-saves", 2):
            with self.subTest(saves):
                self.expect_a_pass(RING, "by-hand", saves, restarts=restarts)
                self.expect(1, r'no longer prints "sum \d+"', RING, "by-hand", saves, "no-sum")


class AppendedLog(Test):
    """An open bug, and its control."""

    def test_each_run_may_log_how_many_steps_it_took(self, words: str = "1-5") -> None:
        self.expect_a_pass("bash", "-o", "pipefail", "-c", f"{RING} quiet summary | cut -d' ' -f{words} >>log-$HALYARD_RANK")

    def control(self) -> None:
        self.test_each_run_may_log_how_many_steps_it_took("1-2")


class Seismic(Test):
    def test_the_example_passes(self) -> None:
        command = program("halyard-seismic"), "--size", "32x16x16", "--steps", "12"
        self.expect(0, "rehearsal passed", *command, "--log-every", "1", "--checkpoint-every", "4")
        self.expect(0, "rehearsal passed", *command, "--crash", "1@9")

    def test_so_does_the_migration_with_its_loops_in_a_loop(self) -> None:
        self.expect(0, "rehearsal passed", program("halyard-rtm"), "--size", "32x16x16", "--steps", "12", "--shots", "2")


class CorrectPrograms(Test):
    def test_pointers_that_are_followed_may_swap_arrays_that_are_also_kept_by_address(self) -> None:
        self.expect_a_pass(RING, "swapped", "followed")

    def test_peers_may_write_to_the_state(self) -> None:
        self.expect_a_pass(RING, "symmetric")

    def test_a_program_may_save_by_hand(self) -> None:
        self.expect_a_pass(RING, "by-hand", restarts=2)

    def test_each_loop_is_restarted_and_a_line_may_show_the_time(self) -> None:
        self.expect_a_pass(RING, "two-loops", restarts=6)
        self.expect(0, "rehearsal passed", RING, "timed")

    def test_a_line_may_show_the_time_though_the_first_run_is_a_second_slower(self) -> None:
        self.expect(0, "rehearsal passed", RING, "cold")

    def test_files_may_show_the_time_and_the_incarnation_by_being_appended_to(self) -> None:
        (self.folder / "out").mkdir()
        run = self.expect_a_pass("sh", "-c", f"date +%N >time; echo started >>log; exec {RING} sum-in-a-file", restarts=5)
        self.assertRegex(run.stderr, "1 file .*\n.*each run appends to them: log\n.*not compared, since .*: time\n")

    def test_two_programs_of_a_script_may_use_one_name_in_two_directories(self) -> None:
        (self.folder / "other").mkdir()
        shutil.copy(RING, self.folder / "other/second")
        self.expect(0, "rehearsal passed", "sh", "-c", f"{RING} directory && cd other && ./second directory followed swapped")

    def test_of_very_many_loops_it_says_which_were_restarted(self) -> None:
        self.assertIn("the first 8 and the last 8 of the 17 loops", self.expect_a_pass(RING, "many-loops", restarts=48).stderr)


class OtherFindings(Test):
    def test_a_program_that_differs_from_itself(self) -> None:
        self.expect(1, "differs from itself with no restart: rank 1's array 'even' first differs at step 0 ", RING, "random")

    def test_a_program_with_no_loop(self) -> None:
        for command in [RING, "no-loop"], ["true"]:
            self.expect(1, "has no checkpoint loop to rehearse", *command)

    def test_a_sum_that_is_left_out_and_shows_only_in_the_output(self) -> None:
        self.expect(1, r'odd step, the saved state is the same, but rank 0 no longer prints "sum \d+"', RING, "no-sum")

    def test_a_sum_that_is_left_out_and_shows_only_in_a_file(self) -> None:
        (self.folder / "out").mkdir()
        self.expect(1, "odd step, the saved state is the same, but the file out/sum differs", RING, "no-sum", "sum-in-a-file")

    def test_so_it_is_if_that_lies_outside_the_working_directory(self) -> None:
        elsewhere = Path(self.enterContext(tempfile.TemporaryDirectory())).resolve()
        (elsewhere / "out").mkdir()
        self.expect(1, f"the file {elsewhere}/out/sum differs", "env", "-C", str(elsewhere), RING, "no-sum", "sum-in-a-file")

    def test_a_difference_in_ghost_cells_that_is_gone_by_the_end(self) -> None:
        self.expect(1, "'now' first differs at step 6 .* the same again at the loop's end", RING, "swapped", "scratch")

    def test_a_mistake_in_symmetric_memory(self) -> None:
        self.expect(1, "'even' first differs at step 6 ", RING, "symmetric", "swapped")

    def test_a_finished_loop_that_is_skipped_though_its_result_is_needed(self) -> None:
        run = self.expect(1, "a restart changes the state: .* at step 0 of the loop 'shot-1'", RING, "two-loops", "skips")
        self.assertIn("after each loop", run.stderr)

    def test_a_program_that_fails_gives_its_status(self) -> None:
        self.expect(7, "fails when it is run with a restart at an odd step", RING, "runs-once")
        self.expect(5, "fails when it is run undisturbed", "sh", "-c", "exit 5")


class Surroundings(Test):
    def test_the_users_checkpoints_are_neither_resumed_nor_changed_and_the_output_comes_once(self) -> None:
        def files() -> dict[Path, int]:
            return {path: path.stat().st_mtime_ns for name in ("saved", "store") for path in self.folder.glob(f"{name}/**/*")}

        words = "--checkpoint-dir", "store", RING, "directory"
        self.expect_a_pass(*words)
        self.assertFalse((self.folder / "saved").exists() or (self.folder / "store").exists())
        output, before = self.run_job(*words).stdout, files()
        self.assertEqual({path.relative_to(self.folder).parts[0] for path in before}, {"saved", "store"})
        self.assertEqual(self.expect(1, "first differs at step 6", *words, "swapped").stdout, output)
        self.assertEqual(files(), before)

    def test_every_run_reads_the_same_input_from_a_pipe_or_a_file(self) -> None:
        (self.folder / "input").write_text("41\n")
        with open(self.folder / "input") as file:
            self.assertEqual(self.expect_a_pass(RING, "reads", stdin=file).stdout,
                             self.expect_a_pass(RING, "reads", input="41\n").stdout)

    def test_an_input_that_never_ends_is_not_waited_for(self) -> None:
        ends = os.pipe()
        for end in ends:
            self.addCleanup(os.close, end)
        self.expect(8, "give it a file", RING, "reads", stdin=ends[0])
        os.write(ends[1], b"x")
        self.assertIn("input has paused", self.expect(8, "give it a file", RING, "reads", stdin=ends[0]).stderr)

    def test_of_a_job_of_tasks_the_first_is_rehearsed(self) -> None:
        run = self.expect_a_pass("--tasks", "9", "--ranks-per-task", "2", "sh", "-c", f"echo task $HALYARD_TASK; exec {RING}")
        self.assertEqual([line for line in run.stdout.splitlines() if "task" in line], ["task 0"] * 2)

    def test_several_hosts_are_refused(self) -> None:
        self.expect(1, "runs on one machine", "--hosts", "2", "--host-index", "0", "--rendezvous", "127.0.0.1:1", RING)

    def test_ctrl_c_ends_it_and_leaves_nothing(self) -> None:
        with subprocess.Popen([program("halyard"), "run", "-n", "1", "--rehearse", "sh", "-c", "echo; exec sleep 600"],
                              env=self.environment, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE) as launcher:
            assert launcher.stdout
            launcher.stdout.readline()
            launcher.send_signal(signal.SIGINT)
            self.assertEqual(launcher.wait(LoopbackJob.LONGEST), 128 + signal.SIGINT)


if __name__ == "__main__":
    unittest.main()
