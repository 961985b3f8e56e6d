"""Saved work goes only to the command, and to the loop, that saved it."""
import contextlib
import unittest
from typing import Any

from harness import Job
from scripts import COUNT, HEAD, PYTHON, Test

NESTED = """
halyard.init(resilient=True)
gain, total = int(os.environ["GAIN"]), np.zeros(1, int)
def shot(number):
    u = np.zeros(1, int)
    inner = halyard.Checkpoint({"u": u}, name="shot", interval_steps=4, directory=os.environ.get("INNER"))
    loop(inner, lambda step: np.add(u, gain, u), 10)
    inner.close()
    total[...] += u
loop(halyard.Checkpoint({"total": total}, name="survey", description=f"gain {gain}", interval_steps=100), shot, 2)
say("result", total[0])
halyard.finalize()
"""


class OtherCommands(Test):
    def setUp(self) -> None:
        super().setUp()
        self.write(COUNT)

    def test_other_arguments_are_refused_and_both_commands_are_named(self) -> None:
        self.lines(self.start("main.py", 1))
        before = self.files()
        self.assert_fails(self.start("main.py", 1000),
                          r"other arguments: by '\S+/main.py 1 \(in \S+\)', and this is '\S+/main.py 1000 \(in \S+\)'")
        self.assertEqual(self.files(), before)

    def test_the_same_command_resumes_however_it_is_typed_and_after_an_edit(self) -> None:
        self.lines(self.start("main.py", 1))
        self.write(COUNT + "# edited\n")
        self.assertEqual(self.lines(self.start("-u", "-W", "ignore", "./main.py", 1, STEPS=20)), ["from 10", "result 20"])

    def test_a_description_lets_the_arguments_change(self) -> None:
        self.lines(self.start("main.py", 1, DESCRIPTION="gain 1"))
        self.assertEqual(self.lines(self.start("main.py", "-v", 1, DESCRIPTION="gain 1")), ["from 10", "result 12"])

    def test_the_user_may_say_once_that_it_is_the_same_work(self) -> None:
        self.lines(self.start("main.py", 1))
        self.assertEqual(self.lines(self.start("main.py", "-v", 1, STEPS=17, HALYARD_SAME_WORK="on")), ["from 10", "result 17"])
        self.assertEqual(self.lines(self.start("main.py", "-v", 1, STEPS=20)), ["from 15", "result 20"])

    def test_another_script_of_the_same_name_is_refused(self) -> None:
        self.write(COUNT, "wave/main.py")
        self.lines(self.start("main.py", 1))
        self.assert_fails(self.start("wave/main.py", 1), "by another program")

    def test_so_is_other_code_that_is_given_with_c(self) -> None:
        self.lines(self.start("-c", HEAD + COUNT, 1))
        self.assert_fails(self.start("-c", HEAD + COUNT.replace("+=", "-="), 1), "by another program")
        self.assertEqual(self.lines(self.start("-c", HEAD + COUNT, 1)), ["from 10", "result 12"])

    def test_another_working_directory_is_refused_whether_or_not_an_argument_names_a_file_in_it(self) -> None:
        for project in "north", "south":
            self.write("", f"{project}/input")
        for word, place in ("--model=input", {"DIRECTORY": "../named"}), *(("-v", place) for place in self.places()):
            self.lines(self.start("../main.py", word, 1, within="north", **place))
            self.assert_fails(self.start("../main.py", word, 1, within="south", **place), "another working directory")

    def test_a_local_disk_that_lies_in_the_working_directory_may_come_back_in_another(self) -> None:
        (self.folder / "north").mkdir()
        self.lines(self.start("../main.py", 1, within="north", options="--checkpoint-dir disk", DIRECTORY=""))
        (self.folder / "north").rename(self.folder / "south")
        job = self.start("../main.py", 1, within="south", options="--checkpoint-dir disk", DIRECTORY="")
        self.assertEqual(self.lines(job), ["from 10", "result 12"])

    def test_a_copy_that_is_staged_elsewhere_resumes_only_with_a_description(self) -> None:
        self.write(COUNT, "stage/main.py")
        self.write(COUNT.replace("+=", "-="), "other/main.py")
        for place in self.places():
            self.lines(self.start("main.py", 1, DESCRIPTION="gain 1", **place))
            self.assert_fails(self.start("main.py", 1, within="other", DESCRIPTION="gain 1", **place), "by another program")
            self.assertEqual(self.lines(self.start("main.py", 1, within="stage", DESCRIPTION="gain 1", **place)), ["from 10", "result 12"])
        self.lines(self.start("main.py", 1, DIRECTORY="plain"))
        self.assert_fails(self.start("stage/main.py", 1, DIRECTORY="plain"), "by another program")

    def test_on_local_disks_an_unrelated_program_with_the_same_arguments_starts_and_a_renamed_one_is_refused(self) -> None:
        self.write(COUNT, "renamed.py")
        self.write(COUNT.replace("+=", "-="), "unrelated.py")
        disk = self.places()[1]
        self.lines(self.start("main.py", 1, **disk))
        self.assert_fails(self.start("renamed.py", 1, **disk), "give it its former name")
        self.assertEqual(self.lines(self.start("unrelated.py", 1, **disk)), ["from 0", "result -12"])
        self.assertEqual(self.lines(self.start("main.py", 1, **disk)), ["from 10", "result 12"])

    def places(self) -> list[dict[str, Any]]:
        return [{"DIRECTORY": self.folder / "saved"}, {"DIRECTORY": "", "options": f"--checkpoint-dir {self.folder}/disk"}]


class HiddenCommands(Test):
    def setUp(self) -> None:
        super().setUp()
        self.write(COUNT)

    def shell(self, line: str) -> Job:
        return self.start("-c", line, program="sh")

    def test_other_arguments_later_in_the_same_script_are_refused(self) -> None:
        self.assert_fails(self.shell("$PYTHON main.py 1 && $PYTHON main.py 100"), "with other arguments")

    def test_so_are_those_of_a_member_that_is_not_the_first(self) -> None:
        line = "exec $PYTHON main.py $((1 + {} * HALYARD_RANK))"
        self.lines(self.shell(line.format(1)))
        for gain in 0, 100:
            self.assert_fails(self.shell(line.format(gain)), "with other arguments: by 'members with different commands")
        self.assertEqual(self.lines(self.shell(line.format(1))), ["from 10", "result 12"])

    def test_so_is_another_program_of_such_a_member_despite_a_description(self) -> None:
        line = "[ $HALYARD_RANK = 0 ] && exec $PYTHON main.py 1; exec $PYTHON {}"
        for name in "air.py", "ice.py":
            self.write(COUNT, name)
        self.lines(self.start("-c", line.format("air.py 1"), program="sh", DESCRIPTION="grid"))
        self.assert_fails(self.start("-c", line.format("ice.py 1"), program="sh", DESCRIPTION="grid"), "by another program")
        self.assertIn("from 10", self.lines(self.start("-c", line.format("air.py -v 1"), program="sh", DESCRIPTION="grid")))

    def test_so_is_a_scripts_next_program_even_after_a_restart(self) -> None:
        self.write(COUNT, "wave.py")
        job = self.start("-c", "$PYTHON main.py 1 && $PYTHON wave.py 100", program="sh", options="--restarts 1", ranks=1)
        self.assert_fails(job, "by the program 'main.py'")

    def test_so_is_other_code_in_a_stream_that_has_a_path(self) -> None:
        self.write(COUNT.replace("+=", "-="), "other.py")
        for number, path in enumerate(("/dev/stdin", "/dev/fd/0")):
            line = f"cp {{}} given.py; DIRECTORY={number} $PYTHON {path} 1 <given.py"
            self.lines(self.start("-c", line.format("main.py"), program="sh", ranks=1))
            self.assert_fails(self.start("-c", line.format("other.py"), program="sh", ranks=1), "by another program")

    def test_so_is_another_folder_whose_local_disk_is_a_link_to_the_same(self) -> None:
        for name in "disk", "north", "south":
            (self.folder / name).mkdir()
        for name in "north", "south":
            (self.folder / name / "link").symlink_to("../disk")
        place: dict[str, Any] = {"options": "--checkpoint-dir link/own", "DIRECTORY": ""}
        self.lines(self.start("../main.py", 1, within="north", **place))
        self.assert_fails(self.start("../main.py", 1, within="south", **place), "another working directory")

    def test_so_is_other_code_on_standard_input(self) -> None:
        self.write(COUNT + "assert 'a' in {'a', 'b', 'c', 'd'}")
        self.write(COUNT.replace("+=", "-="), "other.py")
        self.lines(self.shell("cat main.py | $PYTHON - 1"))
        self.assert_fails(self.shell("cat other.py | $PYTHON - 1"), "by another program")
        self.assertEqual(self.lines(self.shell("$PYTHON - 1 < main.py")), ["from 10", "result 12"])

    def test_so_is_another_package_of_the_same_name_that_imports_the_binding_early(self) -> None:
        for project in "heat", "wave":
            (self.folder / project).mkdir()
            self.write("", f"{project}/solver/__init__.py")
            self.write(COUNT, f"{project}/solver/__main__.py")
        line = "PYTHONPATH={}:$PYTHONPATH exec $PYTHON -m solver 1"
        self.lines(self.shell(line.format("heat")))
        self.assert_fails(self.shell(line.format("wave")), "by another program.*heat/solver.*wave/solver")


class UnderTools(Test):
    def test_a_killed_worker_that_has_imported_the_package_is_no_earlier_program(self) -> None:
        worker = "import os\nif os.fork() == 0:\n import halyard; os.kill(os.getpid(), 15)\nos.wait()\n"
        self.assertEqual(self.lines(self.start("-c", worker + HEAD + COUNT, 1)), ["from 0", "result 12"])

    def test_scripts_are_told_apart_under_a_profiler(self) -> None:
        for name in "main.py", "wave/main.py", "other.py":
            self.write(COUNT + f"# {name}", name)
        for number, tool in enumerate(("-m cProfile -o /dev/null", "-m trace --count --no-report")):
            place: dict[str, Any] = {"DESCRIPTION": "gain 1", "DIRECTORY": number, "ranks": 1}
            self.lines(self.start(*tool.split(), "main.py", 1, **place))
            self.assert_fails(self.start(*tool.split(), "wave/main.py", 1, **place), "by another program")
            self.assert_fails(self.start(*tool.split(), "other.py", 1, **place), "by the program 'main.py'")
            self.assertEqual(self.lines(self.start("main.py", 1, **place)), ["from 10", "result 12"])


class SameWork(Test):
    def test_it_is_remembered_for_loops_that_have_not_saved_or_even_begun_since(self) -> None:
        self.write(COUNT.replace("interval_steps=5", "name=os.environ['LOOP'], interval_steps=5"))
        places: list[dict[str, Any]] = [{}, {"DIRECTORY": "", "options": "--checkpoint-dir disk-{host}", "hosts": 2}]
        for place in places:
            for name in "first", "second":
                self.lines(self.start("main.py", 1, LOOP=name, **place))
            self.lines(self.start("main.py", 1000, LOOP="foreign", **place))
            for word in "-v", "-vv":
                self.lines(self.start("main.py", word, 1, LOOP="first", HALYARD_SAME_WORK="on", **place))
            for name in "first", "second":
                self.assertEqual(self.lines(self.start("main.py", "-vv", 1, LOOP=name, **place)), ["from 10", "result 12"])
            self.assert_fails(self.start("main.py", "-vv", 1, LOOP="foreign", **place), "with other arguments")
            self.assert_fails(self.start("main.py", 1000, LOOP="first", **place), "with other arguments")

    def test_a_restore_that_fails_leaves_no_note(self) -> None:
        self.write(COUNT)
        self.lines(self.start("main.py", 1))
        for part in self.folder.glob("saved/*/members/1/*-step-*"):
            if size := part.stat().st_size:
                part.write_bytes(part.read_bytes()[:size - 1] + b"x")
        self.assert_fails(self.start("main.py", 1000, HALYARD_SAME_WORK="on"), "damaged")
        disk: dict[str, Any] = {"DIRECTORY": "", "options": "--checkpoint-dir disk"}
        self.lines(self.start("main.py", 1, **disk))
        self.assert_fails(self.start("main.py", 1000, HALYARD_SAME_WORK="on", CELLS=2, **disk), "Mismatch")
        self.assertEqual(list(self.folder.rglob("same-work-*")), [])

    def test_it_says_nothing_of_a_task_with_arguments_of_its_own_that_did_not_resume(self) -> None:
        self.write(COUNT)

        def survey(words: str, last: int, **more: Any) -> tuple[int, list[str], str]:
            """No task is ever done, and those after `last` never begin their loops."""
            script = f"[ $HALYARD_TASK -le {last} ] && $PYTHON main.py {words} 1$HALYARD_TASK; false"
            return self.outcome(self.start("-c", script, program="sh", ranks=1, options="--tasks 2 --ranks-per-task 1", **more))
        survey("", 1)
        survey("-v", 0, HALYARD_SAME_WORK="on")
        _, lines, errors = survey("-v", 1)
        self.assertEqual(lines, ["[task 0] from 10", "[task 0] result 120"])
        self.assertRegex(errors, r"\[task 1\].*with other arguments.*HALYARD_SAME_WORK")
        self.assertEqual(survey("-v", 1, HALYARD_SAME_WORK="on")[1][2:], ["[task 1] from 10", "[task 1] result 132"])

    def test_a_link_of_another_name_is_another_program(self) -> None:
        """This one goes by its name."""
        self.write(COUNT.replace("int(sys.argv.pop())", "len(sys.argv[0])"))
        (self.folder / "adjoint.py").symlink_to("main.py")
        for name, lines in ("main.py", ["from 0", "result 84"]), ("adjoint.py", ["from 0", "result 120"]), ("main.py", ["from 10", "result 84"]):
            self.assertEqual(self.lines(self.start(name, DIRECTORY="", options="--checkpoint-dir disk")), lines)


class OwnFolders(Test):
    def on_machines(self, folders: str, options: str, directory: str) -> Job:
        job = self.enterContext(Job(2, environment={"DIRECTORY": directory, "OMP_NUM_THREADS": "1"}))
        for host, name in enumerate(folders):
            (self.folder / name).mkdir(exist_ok=True)
            with contextlib.chdir(self.folder / name):
                job.start(host, None, ["run", "-n", 2, *job.host_arguments(host), *options.format(name).split(),
                                       "--", PYTHON, "../main.py", 1])
        return job

    def test_machines_that_have_them_may_come_in_another_order(self) -> None:
        self.write(COUNT)
        for place in ("", "../saved"), ("--checkpoint-dir ../disk-{}", ""):
            self.lines(self.on_machines("ab", *place))
            self.assertEqual(self.lines(self.on_machines("ba", *place)), ["from 10", "result 12"])
        self.assert_fails(self.on_machines("cb", "", "../saved"), "another working directory")

    def test_ranks_that_a_wrapper_puts_into_them_may_not(self) -> None:
        self.write(COUNT)
        line = "n=$(({} ^ HALYARD_RANK)); mkdir -p $n; cd $n; exec $PYTHON ../main.py 1"
        self.lines(self.start("-c", line.format(0), program="sh", DIRECTORY="../saved"))
        self.assert_fails(self.start("-c", line.format(1), program="sh", DIRECTORY="../saved"), "another working directory")


class OtherSurveys(Test):
    def options(self) -> str:
        return f"--tasks 1 --ranks-per-task 2 --checkpoint-dir {self.folder}/disk"

    def test_other_arguments_are_refused_before_any_task_is_done(self) -> None:
        self.write(COUNT)
        first = self.start("main.py", 2, options=self.options(), DIRECTORY="", HOLD=5)
        first.await_matches("holding", 1)
        first.close()
        self.assert_fails(self.start("main.py", 3, options=self.options(), DIRECTORY=""), "records the tasks of another command")
        self.assertRegex(" ".join(self.lines(self.start("main.py", 2, options=self.options(), DIRECTORY=""))), "from 5 .*result 24")

    def test_one_whose_disk_lies_in_its_working_directory_may_be_moved(self) -> None:
        options = "--tasks 1 --ranks-per-task 1 --checkpoint-dir disk"
        (self.folder / "north").mkdir()
        self.assertEqual(self.lines(self.start("done", program="echo", options=options, within="north")), ["[task 0] done"])
        (self.folder / "north").rename(self.folder / "south")
        self.assertEqual(self.lines(self.start("done", program="echo", options=options, within="south")), [])

    def test_a_mistyped_command_that_has_left_nothing_does_not_hold_the_directory(self) -> None:
        self.write(COUNT)
        self.assert_fails(self.start("main.py", "two", options=self.options(), DIRECTORY=""), "ValueError")
        self.lines(self.start("main.py", 2, options=self.options(), DIRECTORY=""))

    def test_another_program_that_is_typed_alike_is_refused(self) -> None:
        for project in "north", "south":
            (self.folder / project).mkdir()
            (self.folder / project / "migrate").write_text("#!/bin/sh\n")
            (self.folder / project / "migrate").chmod(0o700)
        self.lines(self.start("fast", program="./migrate", options=self.options(), within="north"))
        self.assert_fails(self.start("fast", program="./migrate", options=self.options(), within="south"), "north/migrate.*south/migrate")
        self.lines(self.start("fast", program="./migrate", options=self.options(), within="south", HALYARD_SAME_WORK="on"))

    def test_so_are_another_link_to_the_same_program_and_another_working_directory(self) -> None:
        (self.folder / "south").mkdir()
        for name in "forward", "adjoint":
            (self.folder / name).symlink_to("/bin/true")
        self.lines(self.start("fast", program="./forward", options=self.options()))
        self.assert_fails(self.start("fast", program="./adjoint", options=self.options()), "forward -> .*adjoint -> ")
        self.assert_fails(self.start("fast", program="../forward", options=self.options(), within="south"), "another working directory")
        self.lines(self.start("fast", program="south/../forward", options=self.options()))


class InnerLoops(Test):
    def assert_takes_nothing_of_the_first(self, options: str, inner: str) -> None:
        self.write(NESTED)
        self.assertEqual(self.lines(self.start(options=options, INNER=inner, GAIN=1))[-1], "result 20")
        status, lines, errors = self.outcome(self.start(options=options, INNER=inner, GAIN=1000))
        self.assertNotIn("from 8", lines)
        self.assertTrue(lines[-1] == "result 20000" if status == 0 else "Mismatch" in errors, (lines, errors))

    def test_those_of_a_loop_with_another_description_are_not_restored_from_local_disks(self) -> None:
        self.assert_takes_nothing_of_the_first("--checkpoint-dir disk", "")

    def test_nor_from_a_shared_directory(self) -> None:
        self.assert_takes_nothing_of_the_first("", "saved")


if __name__ == "__main__":
    unittest.main()
