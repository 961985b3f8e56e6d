"""What a saved step has printed is not lost with its host or its job, and a reader that stalls keeps no launcher."""
import os
import re
import shutil
import subprocess
import sys
import time
import unittest

from faults.disk import Disk
from harness import Job, enter_private_namespaces, program, until
from scripts import PYTHON, Test

# The last rank prints a line at each step from PRINTS on.
SERIES = """
print("set-up", flush=True)
halyard.init(resilient=True)
checkpoint = halyard.Checkpoint({"u": np.ones(1)}, directory=os.environ.get("DIRECTORY"), interval_steps=5)
def advance(step):
    if halyard.rank() == halyard.size() - 1 and step >= int(os.environ["PRINTS"]):
        print("step", step)
    open(f"at-{step}", "w").close()
    time.sleep(0.02 if step > 10 and halyard.incarnation() == 0 else 0)
    halyard.world.barrier()
loop(checkpoint, advance, int(open("steps").read()))
halyard.finalize()
"""


class Stalls(Test):
    def stalled_job(self, hosts: int, options: str, prints: int = 7, **variables: str) -> Job:
        """The last host's reader has stalled. Step 5 is saved, and the ranks have come to the save of step 10."""
        self.write(SERIES.replace("halyard.init", "say = lambda *words: print(*words, file=sys.stderr)\nhalyard.init"))
        (self.folder / "steps").write_text("1000000")
        (self.folder / "at-9").unlink(missing_ok=True)
        _, writer = (self.enterContext(open(end, mode, 0)) for end, mode in zip(os.pipe2(os.O_NONBLOCK), ("rb", "wb")))
        while writer.write(bytes(4096)):
            continue
        job = self.enterContext(Job(hosts, cwd=self.folder, environment={"PRINTS": str(prints), "OMP_NUM_THREADS": "1", **variables}))
        for host in range(hosts):
            if host == hosts - 1:
                job.prefix = ["sh", "-c", f'exec "$@" >/proc/{os.getpid()}/fd/{writer.fileno()}', "sh"]
            job.start(host, None, ["run", "-n", hosts, *(job.host_arguments(host) if hosts > 1 else []), "--notice", "3s",
                                   *options.split(), "--", PYTHON, "main.py"])
        until((self.folder / "at-9").exists, "step 9")
        time.sleep(0.3)
        (self.folder / "steps").write_text("12")
        return job


class BesideAStalledReader(Stalls):
    def assert_goes_on_from_step_5(self, job: Job) -> None:
        self.assertEqual([job.launchers[host].wait() for host in (0, 1)], [0, 0], job)
        self.assertEqual(re.findall(r"from (\d+)", job.launchers[0].err)[-1], "5")
        self.assertEqual(re.findall(r"step (\d+)", job.launchers[0].out + job.launchers[1].out), ["7", "8", "9", "10", "11"])

    def test_a_notice_ends_its_launcher(self) -> None:
        job = self.stalled_job(3, "--restarts 1")
        job.launchers[2].process.terminate()
        self.assertEqual(job.launchers[2].wait(), 143)
        self.assert_goes_on_from_step_5(job)

    def test_a_crash_loses_nothing(self) -> None:
        job = self.stalled_job(3, "--restarts 1")
        job.launchers[2].process.kill()
        self.assert_goes_on_from_step_5(job)

    def test_nor_does_a_drain(self) -> None:
        job = self.stalled_job(3, "--restarts 1", HALYARD_STARTUP_TIMEOUT="15s")
        subprocess.run([program("halyard"), "drain", "2", "--pid", str(job.launchers[0].process.pid)], check=True, timeout=100)
        self.assert_goes_on_from_step_5(job)
        job.launchers[2].process.terminate()
        self.assertNotEqual(job.launchers[2].wait(), 0)

    def test_output_that_each_start_prints_holds_up_no_save(self) -> None:
        self.stalled_job(3, "--restarts 1", prints=10**9)
        until((self.folder / "at-16").exists, "two more saves")

    def test_the_next_job_prints_what_one_that_was_ended_could_not(self) -> None:
        for options, directory in ("--checkpoint-dir disk", ""), ("", "saved"):
            launcher = self.stalled_job(1, options, DIRECTORY=directory).launchers[0]
            launcher.process.terminate()
            self.assertEqual(launcher.wait(), 143)
            status, lines, errors = self.outcome(self.start(ranks=1, options=options, DIRECTORY=directory, PRINTS=7))
            self.assertEqual((status, lines[1:]), (0, [f"step {step}" for step in range(7, 12)]))
            self.assertIn("from 5", errors)

    def test_a_job_that_is_ended_says_that_it_could_not_write(self) -> None:
        job = self.enterContext(Job(1, cwd=self.folder, stdout=self.enterContext(open("/dev/full", "w"))))
        job.start(0, None, ["run", "-n", 1, "--", "sh", "-c", "echo result; sleep 0.2; echo ready >&2; exec sleep 100"])
        job.launchers[0].wait_for("ready")
        job.launchers[0].process.terminate()
        self.assertEqual(job.launchers[0].wait(), 143)
        self.assertIn("some output was lost: No space", job.launchers[0].err)


# The first job saves step 5, and is killed before it can save another.
LOST_LINE = """
halyard.init(resilient=True)
checkpoint = halyard.Checkpoint({"u": np.ones(1)}, directory=os.environ.get("DIRECTORY"), interval_steps=5)
def work(first):
    for step in range(first, 8):
        checkpoint.step(step)
        if (first, step) == (0, 5):
            checkpoint.wait()
        if step == int(os.environ["PRINTS"]):
            print("step", step, flush=True)
        if (first, step) == (0, 7):
            os.kill(os.getpid(), 9)
checkpoint.run(work)
halyard.finalize()
"""


class OnAFullDisk(Test):
    def next_job(self, options: str = "", **variables: str) -> tuple[int, str, str]:
        self.write(LOST_LINE)
        for redirection in ">/dev/full", "":
            job = self.enterContext(Job(1, cwd=self.folder, environment={"OMP_NUM_THREADS": "1", **variables}))
            job.prefix = ["sh", "-c", f'exec "$@" {redirection}', "sh"]
            launcher = job.start(0, None, ["run", "-n", 1, *options.split(), "--", PYTHON, "main.py"])
            if redirection:
                self.assertEqual(launcher.wait(), 137, job)
        return launcher.wait(), launcher.out, launcher.err

    def test_the_next_job_names_the_loss_of_a_saved_line(self) -> None:
        for options, directory in ("--checkpoint-dir disk", ""), ("", "saved"):
            status, _, errors = self.next_job(options, DIRECTORY=directory, PRINTS="4")
            self.assertEqual(status, 65, errors)
            self.assertRegex(errors, "could not be written to its end.*HALYARD_IGNORE_FILES=/dev/stdout")

    def test_unless_that_is_ignored(self) -> None:
        self.assertEqual(self.next_job(DIRECTORY="saved", PRINTS="4", HALYARD_IGNORE_FILES="/dev/stdout")[0], 0)

    def test_it_prints_a_later_line_again(self) -> None:
        self.assertEqual(self.next_job(DIRECTORY="saved", PRINTS="6")[:2], (0, "step 6\n"))


class SavesBesideAStalledReader(Stalls):
    """An open bug, and its control."""

    def test_they_go_on(self) -> None:
        self.stalled_job(1, "", DIRECTORY="saved")
        time.sleep(3)
        self.assertTrue((self.folder / "at-11").exists(), "the save is held up")

    def control(self) -> None:
        self.stalled_job(1, "", prints=10**9, DIRECTORY="saved")
        until((self.folder / "at-11").exists, "one more save")


class Rows(Test):
    def row_job(self, printers: int, options: str = "") -> Job:
        """So many of one host's two ranks print a value at each step. Step 5 is saved."""
        self.write(f"""
            halyard.init(resilient=True)
            say = lambda *words: print(*words, file=sys.stderr)
            def advance(step):
                if step == 5:
                    hold("go")
                if halyard.rank() < {printers}:
                    print(step, end=",")
            loop(halyard.Checkpoint(dict(u=np.ones(1)), directory="saved", interval_steps=5), advance)
            for rank in 1, 0:
                if halyard.rank() == rank:
                    print("end", flush=True)
                halyard.world.barrier()
            halyard.finalize()""")
        job = self.start(options=options)
        job.launchers[0].wait_for("holding", 2)
        return job

    def output_after_a_crash(self, job: Job) -> str:
        job.launchers[0].process.kill()
        job.launchers[0].wait()
        return job.launchers[0].out


class UnfinishedLines(Rows):
    def test_that_of_the_only_rank_that_prints_is_written_at_a_save(self) -> None:
        self.assertEqual(self.output_after_a_crash(self.row_job(1)), "0,1,2,3,4,")

    def test_such_a_line_stays_whole(self) -> None:
        (self.folder / "go").touch()
        row = "0,1,2,3,4,5,6,7,8,9,10,11,end"
        self.assertEqual(sorted(self.lines(self.row_job(1))), [row, "end"])

    def test_those_of_two_ranks_are_written_at_a_save(self) -> None:
        self.assertEqual(self.output_after_a_crash(self.row_job(2)), "0,1,2,3,4,\n0,1,2,3,4,")

    def test_that_of_a_task_is_written_at_a_save(self) -> None:
        job = self.row_job(1, options="--tasks 1 --ranks-per-task 2")
        self.assertEqual(self.output_after_a_crash(job), "[task 0] 0,1,2,3,4,")

    def test_two_lines_are_split_only_at_saves_and_keep_every_byte(self) -> None:
        (self.folder / "go").touch()
        rows = ["", ""]
        for line in self.lines(self.row_job(2, options="--tag-output")):
            self.assertRegex(line, r"^\[[01]\] (0|5|10),")
            rows[int(line[1])] += line[4:]
        self.assertEqual(rows, ["0,1,2,3,4,5,6,7,8,9,10,11,end"] * 2)


class PowerCuts(Test):
    """The launcher's output and its checkpoints are on one disk, which loses its power."""

    def log_after_a_cut(self, options: str, awaited: str) -> str:
        subprocess.run(["sync", "-f", self.disk.path], check=True)
        with open(self.disk.path / "log", "a") as log:
            job = self.enterContext(Job(1, cwd=self.folder, stdout=log))
            job.start(0, None, ["run", "-n", 1, "--checkpoint-dir", self.disk.path / "saved", *options.split(), "--", PYTHON, "main.py"])
        until(lambda: "holding" in job.launchers[0].err and list(self.disk.path.glob(awaited)), "the moment for the cut")
        self.disk.lose_power()
        job.launchers[0].close()
        self.disk.restart()
        return (self.disk.path / "log").read_text()

    def test_what_is_saved_or_done_keeps_its_output(self) -> None:
        try:
            self.disk = Disk(self.folder)
        except SystemExit:
            self.skipTest("this needs loop devices and ext4")
        (self.disk.path / "log").touch()
        self.write("""
            halyard.init(resilient=True)
            say = lambda *words: print(*words, file=sys.stderr)
            loop(halyard.Checkpoint(dict(u=np.ones(1)), interval_steps=5), lambda step: hold("go") if step == 5 else print(step))""")
        self.assertEqual(self.log_after_a_cut("", "saved").split(), list("01234"))

        shutil.rmtree(self.disk.path / "saved")
        (self.disk.path / "log").write_text("")
        self.write("""
            print("holding" if os.environ["HALYARD_TASK"] == "1" else "", file=sys.stderr, flush=True)
            time.sleep(1000) if os.environ["HALYARD_TASK"] == "1" else print("result")""")
        self.assertEqual(self.log_after_a_cut("--tasks 2 --ranks-per-task 1", "saved/done-tasks-*"), "[task 0] result\n")


class LineThatSpansASave(Test):
    """An open bug, and its control."""

    def test_it_stays_whole(self, last_step: int = 11) -> None:
        self.write(f"""
            halyard.init(resilient=True)
            say = lambda *words: None
            def advance(step):
                print({{(0, 1): "begun ", (1, 7): "other\\n", (0, {last_step}): "and ended\\n"}}.get((halyard.rank(), step), ""), end="")
                halyard.world.barrier()
            loop(halyard.Checkpoint(dict(u=np.ones(1)), directory="saved", interval_steps=5), advance)
            halyard.finalize()""")
        self.assertEqual(sorted(self.lines(self.start())), ["begun and ended", "other"], "the line was split")

    def control(self) -> None:
        self.test_it_stays_whole(2)


class TextOfAnotherThread(Test):
    def test_a_save_lets_no_later_text_overtake_it(self) -> None:
        self.write("""
            import io, threading
            halyard.init(resilient=True)
            may_go_on = threading.Event()
            class Slow(getattr(io, sys.argv[1])):
                def write(self, data):
                    if threading.current_thread() is not writer:
                        may_go_on.set()
                        writer.join()
                    return super().write(data)
            file = io.TextIOWrapper(Slow("log", "w") if sys.argv[1] == "FileIO" else Slow(io.FileIO("log", "w")))
            file.write("first ")
            writer = threading.Thread(target=lambda: may_go_on.wait() and print("second", file=file, flush=True), daemon=True)
            writer.start()
            loop(halyard.Checkpoint(dict(u=np.ones(1)), interval_steps=5), abs)
            may_go_on.set()
            writer.join()
            halyard.finalize()""")
        for below in "FileIO", "BufferedWriter":
            with self.subTest(below):
                self.lines(self.start("main.py", below, ranks=1))
                self.assertEqual((self.folder / "log").read_text(), "first second\n")


if __name__ == "__main__":
    if "PowerCuts" in sys.argv:
        enter_private_namespaces()
    unittest.main()
