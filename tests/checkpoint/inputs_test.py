"""Work goes on only from what was computed from the same input, or says that it cannot tell."""
import os
import re
import shutil
import signal
import subprocess
import time
import unittest
from typing import Any, Callable

from fuse_file import fuse_file
from harness import Job
from scripts import PYTHON, Test

os.environ.pop("HALYARD_INPUTS")

# Adds the input's first byte at each step. DECLARE is a list of paths, in Python.
READER = """
halyard.init(resilient=True)
gain, u = int(open("data/gain").read(1)), np.zeros(1, int)
checkpoint = halyard.Checkpoint({"u": u}, directory=os.environ.get("DIRECTORY"), interval_steps=5,
                                description=os.environ.get("DESCRIPTION"))
checkpoint.mark_alike("u")
for path in eval(os.environ.get("DECLARE", "[]")):
    checkpoint.add_input(path)
def advance(step):
    if str(step) == os.environ.get("HOLD") and halyard.incarnation() == 0:
        hold("go")
        die_once()
        halyard.world.barrier()
    u[...] += gain
loop(checkpoint, advance)
say("result", u[0])
halyard.finalize()
sys.exit(int(os.environ.get("STATUS", 0)))
"""
PLACES: list[dict[str, Any]] = [{"DIRECTORY": "saved"}, {"options": "--checkpoint-dir disk-{host} --restarts 2", "hosts": 2}]
FINISHED, UNCHECKED = "is of a job that has finished", "the input has not been checked"
TOUCHED = "was changed after the program had started"


class InputTest(Test):
    def setUp(self) -> None:
        super().setUp()
        self.write(READER)
        (self.folder / "data/more").mkdir(parents=True)
        self.set("gain", "1")

    def set(self, name: str, text: str) -> None:
        """The file keeps its time."""
        (self.folder / "data" / name).write_text(text)
        os.utime(self.folder / "data" / name, (0, 0))

    def assert_resumes(self, job: Job, says_unchecked: bool = False) -> None:
        status, lines, errors = self.outcome(job)
        self.assertEqual((status, lines, errors.count(UNCHECKED)), (0, ["from 10", "result 12"], says_unchecked), errors)


class DeclaredInputs(InputTest):
    def test_a_changed_one_is_refused_until_it_is_put_back(self) -> None:
        for place in PLACES:
            self.lines(self.start(DECLARE="['data/gain']", **place))
            self.set("gain", "2")
            job = self.start(DECLARE="['data/gain']", **place)
            self.assert_fails(job, "another input: /.*/data/gain has changed")
            self.assertEqual("a restart could hide" in str(job), "options" in place, job)
            self.assert_fails(self.start(DECLARE="['data/gain']", ranks=4, **place), "data/gain has changed")
            self.assert_fails(self.start(**place), "data/gain, which is not declared now")
            (self.folder / "data/gain").unlink()
            (self.folder / "data/gain").write_text("1")
            self.assert_resumes(self.start(DECLARE="['data/gain']", ranks=4, **place))

    def test_a_folder_on_the_command_line_names_the_file(self) -> None:
        place: dict[str, Any] = {"options": "--input data", "DIRECTORY": "saved"}
        self.set("more/a:b", "x" * 3_000_000)
        (self.folder / "data/more/around").symlink_to("..")
        self.lines(self.start(**place))
        self.set("more/a:b", "x" * 2_999_999 + "y")
        self.assert_fails(self.start(**place), r"data/more/a:b has changed \(the same size\)")
        self.set("more/a:b", "x" * 3_000_000)
        self.set("new", "")
        self.assert_fails(self.start(**place), "data/new has changed")
        self.assert_resumes(self.start(HALYARD_SAME_WORK="on", **place))
        (self.folder / "data/new").unlink()
        self.assert_resumes(self.start(ranks=5, **place))

    def test_a_file_may_move_but_two_may_not_trade_places(self) -> None:
        self.set("a:b", "a"), self.set("b", "b")
        self.lines(self.start(options="--input data/a:b --input data/b", DIRECTORY="saved"))
        self.assert_resumes(self.start(options="--input data/b --input data/a:b", DIRECTORY="saved"))
        self.set("c", "a")
        self.assert_resumes(self.start(options="--input data/c --input data/b", DIRECTORY="saved"))
        self.set("a:b", "b"), self.set("b", "a")
        self.assert_fails(self.start(options="--input data/a:b --input data/b", DIRECTORY="saved"), "data/a:b has changed")

    def test_members_may_name_different_ones(self) -> None:
        place: dict[str, Any] = {"DECLARE": "['data/gain'] * (halyard.rank() == 1)", "DIRECTORY": "saved"}
        self.lines(self.start(**place))
        self.set("gain", "2")
        for ranks in 2, 3:
            self.assert_fails(self.start(ranks=ranks, **place), "had other inputs|data/gain")
        self.set("gain", "1")
        self.assert_resumes(self.start(ranks=3, **place))

    def test_a_restart_is_refused_even_as_the_same_work(self) -> None:
        job = self.start(options="--restarts 3 --input data/gain", HOLD=7, HALYARD_SAME_WORK="on")
        job.await_matches("holding", 1)
        self.set("gain", "2")
        (self.folder / "go").touch()
        self.assert_fails(job, "data/gain has changed")

    def test_an_inner_loop_inherits_those_of_an_outer_one_that_has_not_saved(self) -> None:
        self.write("""
            halyard.init(resilient=True)
            outer = halyard.Checkpoint(dict(), directory="saved", name="outer", interval_steps=100)
            outer.add_input("data/gain")
            loop(outer, lambda _: loop(halyard.Checkpoint(dict(u=np.ones(1)), directory="saved", interval_steps=5), int), 1)""")
        self.lines(self.start())
        self.set("gain", "2")
        self.assert_fails(self.start(), "step 10 was saved with another input")

    def test_what_cannot_be_an_input_is_refused_at_once(self) -> None:
        os.mkfifo(self.folder / "pipe")
        for options, words in (("--input absent", "cannot read the input 'absent'"), ("--input pipe", "must be a file or a folder"),
                               ("--input . --checkpoint-dir disk", "holds the checkpoint directory")):
            self.assert_fails(self.start(options=options), words)
        self.assert_fails(self.start(DECLARE="['data']", DIRECTORY="data/saved"), "holds the checkpoint directory")


class InputsOfTheSetUp(InputTest):
    def setUp(self) -> None:
        super().setUp()
        self.write(READER.replace("checkpoint = ", "halyard.world.barrier(), hold('begin')\ncheckpoint = "))

    def start_and(self, change: Callable[[], object], **place: Any) -> Job:
        (self.folder / "begin").unlink(missing_ok=True)
        job = self.start(**place)
        job.await_matches("holding", 1)
        time.sleep(0.02)  # a file's times go by the kernel's ticks
        change()
        (self.folder / "begin").touch()
        return job

    def test_an_edit_after_the_program_has_read_one_is_refused(self) -> None:
        places: list[dict[str, Any]] = [{"DECLARE": "['data/gain']"}, {"options": "--input data", "hosts": 2}]
        for place in places:
            self.assert_fails(self.start_and(lambda: self.set("gain", "2"), DIRECTORY="saved", **place), f"data/gain {TOUCHED}")
            self.assertEqual(self.files(), {})

    def test_so_is_a_removal_or_a_link_that_is_turned(self) -> None:
        self.set("more/shot", "")
        self.assert_fails(self.start_and((self.folder / "data/more/shot").unlink, options="--input data"), f"data/more {TOUCHED}")
        shutil.copytree(self.folder / "data", self.folder / "other")
        link = self.folder / "current"
        link.symlink_to("data")
        job = self.start_and(lambda: (link.unlink(), link.symlink_to("other")), options="--input current/gain")
        self.assert_fails(job, f"current {TOUCHED}")

    def test_so_is_a_folder_above_it_that_is_swapped_for_an_old_one(self) -> None:
        shutil.copytree(self.folder / "data", self.folder / "other")
        (self.folder / "other/gain").write_text("2")
        job = self.start_and(lambda: ((self.folder / "data").rename(self.folder / "former"), (self.folder / "other").rename(self.folder / "data")),
                             DECLARE="['data/gain']")
        self.assert_fails(job, f"data/gain {TOUCHED}")

    def test_so_is_a_link_behind_a_link(self) -> None:
        shutil.copytree(self.folder / "data", self.folder / "other")
        link = self.folder / "current"
        link.symlink_to("data"), (self.folder / "gain").symlink_to("current/gain")
        self.assert_fails(self.start_and(lambda: (link.unlink(), link.symlink_to("other")), options="--input gain"), f"current {TOUCHED}")

    def test_a_restart_computes_from_the_new_one_alone(self) -> None:
        (self.folder / "go").touch()
        job = self.start_and(lambda: self.set("gain", "2"), options="--input data/gain --restarts 1", HOLD=7)
        self.assertEqual(self.lines(job)[-1], "result 24")

    def test_a_job_may_say_that_it_makes_its_own(self) -> None:
        job = self.start_and(lambda: self.set("made", "1"), DECLARE="['data/made']", HALYARD_TRUST_INPUTS="on")
        self.assertEqual(self.lines(job)[-1], "result 12")

    def test_a_trusted_one_is_read_only_once_every_member_has_come_to_the_loop(self) -> None:
        self.write("""
            import os, time
            halyard.init(resilient=True)
            open("data/made", "a").close()
            checkpoint = halyard.Checkpoint(dict())
            checkpoint.add_input("data/made")
            halyard.world.barrier()
            if halyard.rank() == 0:
                os.remove("data/made")
            halyard.world.barrier()
            if halyard.rank() == 0:
                time.sleep(0.5)
                open("data/made", "w").close()
            checkpoint.run(int)
            say("done")""")
        self.assertEqual(self.lines(self.start(ranks=2, HALYARD_TRUST_INPUTS="on")), ["done"])

    def test_a_wrapper_may_make_one_before_the_program(self) -> None:
        (self.folder / "begin").touch()
        job = self.start("-c", f"echo 2 >data/gain && exec {PYTHON} main.py", program="sh", ranks=1, options="--input data/gain")
        self.assertEqual(self.lines(job)[-1], "result 24")


class LargeInputs(InputTest):
    def test_the_members_of_a_host_read_one_once_between_them(self) -> None:
        self.set("model", "x" * 2**26)
        self.write("""
            halyard.init(resilient=True)
            read = lambda: int(open("/proc/self/io").readline().split()[1])
            checkpoint, before = halyard.Checkpoint(dict()), read()
            checkpoint.run(int)
            say(halyard.world.allreduce(read() - before) // 2**26)""")
        self.assertEqual(self.lines(self.start(ranks=4, options="--input data/model")), ["1"])
        survey = self.start(ranks=2, options="--input data/model --tasks 2 --ranks-per-task 2")
        self.assertEqual(self.lines(survey), ["[task 0] 0", "[task 1] 0"])

    def test_a_change_to_one_hosts_own_copy_is_seen(self) -> None:
        self.check_copies("")

    def test_even_on_a_file_system_that_has_no_times(self) -> None:
        for name in "01":
            self.enterContext(fuse_file(self.folder / "data" / name, self.folder / f"data/fuse-{name}"))
        self.check_copies("fuse-")

    def check_copies(self, prefix: str) -> None:
        """Each rank mounts its own over one path."""
        for name in "0", "1", "model":
            self.set(name, "x" * 2**22)
        words = "-m", "sh", "-c", f"mount --bind data/{prefix}$HALYARD_RANK data/model && exec {PYTHON} main.py"
        place: dict[str, Any] = {"program": "unshare", "hosts": 2, "options": "--input data/model", "DIRECTORY": "saved"}
        if subprocess.run(["unshare", "-m", "true"]).returncode != 0:
            self.skipTest("this needs a mount namespace")
        self.lines(self.start(*words, **place))
        self.set("1", "y" + "x" * (2**22 - 1))
        self.assert_fails(self.start(*words, **place), "at rank 1, .*data/model has changed")


class FinishedJobs(InputTest):
    def test_resume_only_if_they_are_said_to_be_the_same_work(self) -> None:
        for place in PLACES:
            self.lines(self.start(**place))
            saved = self.files()
            self.assert_fails(self.start(**place), FINISHED)
            self.assert_fails(self.start(DECLARE="['data/gain']", ranks=4, **place), FINISHED)
            self.assertEqual(self.files(), saved)
            self.assert_resumes(self.start(HALYARD_SAME_WORK="on", **place), says_unchecked=True)
            self.assert_resumes(self.start(DECLARE="[os.devnull]", **place))

    def test_or_have_a_description(self) -> None:
        for place in PLACES:
            self.lines(self.start(DESCRIPTION="gain 1", **place))
            self.assert_resumes(self.start(DESCRIPTION="gain 1", **place), says_unchecked=True)

    def test_one_that_was_killed_resumes_and_is_then_finished_without_a_save(self) -> None:
        for place in PLACES:
            job = self.start(HOLD=11, **place)
            job.await_matches("holding", 1)
            for each in signal.SIGSTOP, signal.SIGKILL:
                for launcher in job.launchers.values():
                    launcher.signal_all(each)
            self.outcome(job)
            self.assert_resumes(self.start(**place), says_unchecked=True)
            self.assert_fails(self.start(**place), FINISHED)

    def test_one_that_fails_after_its_program_has_finalized_is_not_finished(self) -> None:
        for place in PLACES:
            self.assert_fails(self.start(STATUS=3, **place), "status 3")
            self.assert_resumes(self.start(**place), says_unchecked=True)

    def test_one_that_has_lost_a_host_on_its_way_is_finished(self) -> None:
        place: dict[str, Any] = {"ranks": 3, "hosts": 3, "options": "--restarts 2", "DIRECTORY": "saved"}
        self.write(READER.replace("if str(step)", "halyard.world.barrier()\n    if str(step)"))
        job = self.start(HOLD=7, **place)
        job.await_matches("holding", 1)
        job.launchers[0].signal_all(signal.SIGKILL)
        self.assertEqual([job.launchers[host].wait() for host in (1, 2)], [0, 0], job)
        self.assert_fails(self.start(**place), FINISHED)

    def test_so_is_one_that_only_doubts_a_file(self) -> None:
        self.write(READER.replace("def advance", "log = os.open(f'log-{halyard.rank()}', os.O_WRONLY | os.O_CREAT)\ndef advance")
                   .replace("u[...] += gain", "u[...] += os.write(log, b'x')"))
        (self.folder / "go").touch()
        self.assertEqual(self.outcome(self.start(options="--restarts 1", DIRECTORY="saved", HOLD=7))[0], 65)
        self.assert_fails(self.start(DIRECTORY="saved", HALYARD_IGNORE_FILES="log-*"), FINISHED)

    def test_a_mark_counts_that_reaches_the_disk_during_the_set_up(self) -> None:
        """So it does from a host that leaves."""
        self.write(READER.replace("loop(checkpoint", "hold('begin')\nloop(checkpoint"))
        (self.folder / "begin").touch()
        self.lines(self.start(options="--checkpoint-dir disk"))
        mark, = self.folder.glob("disk/finished-*")
        mark.unlink(), (self.folder / "begin").unlink()
        job = self.start(options="--checkpoint-dir disk")
        job.await_matches("holding", 1)
        mark.touch(), (self.folder / "begin").touch()
        self.assert_fails(job, FINISHED)

    def test_with_no_launcher_the_programs_own_status_counts(self) -> None:
        def run(status: int) -> subprocess.CompletedProcess[str]:
            return subprocess.run([PYTHON, "main.py"], cwd=self.folder, capture_output=True, text=True,
                                  env=os.environ | {"DIRECTORY": "saved", "STATUS": str(status)})
        self.assertEqual(run(3).returncode, 3)
        self.assertEqual(run(0).stdout, "from 10\nresult 12\n")
        self.assertIn(FINISHED, run(0).stderr)


class InputsOfSurveys(InputTest):
    def survey(self, tasks: int, options: str = "--input data/gain", **variables: Any) -> Job:
        return self.start("-c", "echo task $HALYARD_TASK", program="sh", ranks=1,
                          options=f"--tasks {tasks} --ranks-per-task 1 --checkpoint-dir disk {options}", **variables)

    def test_a_finished_one_takes_more_tasks_while_the_input_is_the_same(self) -> None:
        self.lines(self.survey(1))
        job = self.survey(2)
        self.assertEqual(self.lines(job), ["[task 1] task 1"])
        self.assertNotIn(UNCHECKED, self.outcome(job)[2])
        self.set("gain", "2")
        self.assert_fails(self.survey(3), "data/gain has changed")
        self.assert_fails(self.survey(3, ""), "data/gain, which is not declared now")
        self.assertEqual(self.lines(self.survey(3, HALYARD_SAME_WORK="on")), ["[task 2] task 2"])
        self.assertEqual(self.lines(self.survey(4)), ["[task 3] task 3"])

    def test_with_none_it_says_so(self) -> None:
        self.assertNotIn(UNCHECKED, self.outcome(self.survey(1, ""))[2])
        status, lines, errors = self.outcome(self.survey(2, ""))
        self.assertEqual((status, lines, errors.count(UNCHECKED)), (0, ["[task 1] task 1"], 1), errors)

    def test_a_program_behind_a_link_can_be_declared(self) -> None:
        self.set("one", "1"), self.set("two", "2")
        (self.folder / "current").symlink_to("data/one")
        self.lines(self.survey(1, "--input current"))
        (self.folder / "current").unlink()
        (self.folder / "current").symlink_to("data/two")
        self.assert_fails(self.survey(1, "--input current"), "current has changed")

    def test_a_task_is_refused_once_the_input_has_changed(self) -> None:
        job = self.start("-c", f"{PYTHON} main.py && echo 2 >data/gain", program="sh", ranks=1,
                         options="--tasks 2 --ranks-per-task 1 --input data/gain")
        self.assert_fails(job, "data/gain has changed since the survey began")
        self.assertEqual(re.findall(r"result \d+", job.launchers[0].out), ["result 12"])

    def test_a_task_runs_again_if_the_input_was_another_for_a_while(self) -> None:
        script = "cat data/gain; echo; ! mkdir once 2>/dev/null || { cp data/gain old; echo 2 >data/gain; cp old data/gain; }"
        job = self.start("-c", script, program="sh", ranks=1, options="--tasks 1 --ranks-per-task 1 --restarts 1 --input data/gain")
        status, _, errors = self.outcome(job)
        self.assertEqual((status, errors.count("data/gain was written to or moved while the task ran; restarting")), (0, 1), errors)

    def test_but_not_if_it_has_only_made_a_hard_link_to_it(self) -> None:
        for script in "ln data/gain own-$HALYARD_TASK", "ln data/gain own; rm own":
            self.lines(self.start("-c", script, program="sh", ranks=1, options="--tasks 2 --ranks-per-task 1 --input data/gain"))

    def test_a_done_task_stands_only_while_its_own_input_does(self) -> None:
        def survey(options: str = "", **variables: Any) -> Job:
            return self.start(ranks=1, options=f"--tasks 1 --ranks-per-task 1 --checkpoint-dir disk --input /dev/null {options}",
                              DECLARE="['data/gain']", **variables)

        def is_quiet(job: Job) -> None:
            status, lines, errors = self.outcome(job)
            self.assertEqual((status, lines, "note" in errors), (0, [], False), errors)
        self.assertIn("[task 0] result 12", self.lines(survey()))
        is_quiet(survey())
        self.set("gain", "2")
        self.assert_fails(survey(), "data/gain has changed since task 0 was done")
        self.assertIn("[task 0] result 24", self.lines(survey("--redo 0")))
        is_quiet(survey())
        self.set("gain", "3")
        self.assertEqual(self.lines(survey(HALYARD_SAME_WORK="on")), [])
        is_quiet(survey())
        (self.folder / "data/gain").unlink()
        self.assertIn("have not been checked", self.outcome(survey())[2])

    def test_a_host_with_another_copy_does_not_join(self) -> None:
        shutil.copytree(self.folder / "data", self.folder / "data1")
        (self.folder / "data").rename(self.folder / "data0")
        place: dict[str, Any] = {"program": "true", "hosts": 2, "options": "--tasks 2 --ranks-per-task 1 --input data{host}"}
        self.lines(self.start("x", **place))
        (self.folder / "data1/gain").write_text("2")
        self.assert_fails(self.start("x", HALYARD_STARTUP_TIMEOUT="3s", **place), "different commands or inputs")


if __name__ == "__main__":
    unittest.main()
