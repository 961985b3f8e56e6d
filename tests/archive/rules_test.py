"""Short histories, one for each way in which a job has taken the wrong checkpoint, or a wanted one has gone. histories.py makes random ones."""
import contextlib
import dataclasses
import fcntl
import itertools
import os
import re
import shutil
import signal
import string
import struct
import subprocess
import unittest
from pathlib import Path
from typing import Any

import histories
from harness import enter_private_namespaces, program, test_program, until

ONE = [["first", 7, 2]]
LATER = [["first", 5, 2], ["second", 7, 2]]
NESTED = [["outer", 4, 1], ["inner", 5, 2]]


@dataclasses.dataclass
class Ran:
    events: list[histories.Event]
    status: histories.Status
    said: str

    def restores(self, loop: str) -> list[int]:
        return [step for event, name, step, _ in self.events if (event, name) == ("restored", loop)]

    def result(self) -> str:
        """A letter for each step, which names the job that computed it."""
        return "".join(text for event, _, _, text in self.events if event == "result")


def halyard(*words: str) -> subprocess.CompletedProcess:
    return subprocess.run([program("halyard"), *words], capture_output=True, text=True)


def rules(*words: object) -> list[object]:
    return [test_program("archive_rules"), *words]


class Test(unittest.TestCase):
    def begin(self, loops: list[list[Any]], *places: str, **more: int) -> None:
        histories.enter_empty_disks()
        self.shape = dict(loops=loops, places=places, interval=0, hosts=1, ranks=2, subgroup=0) | more
        self.letters = iter(string.ascii_uppercase)
        for name in {name for running in histories.owners(self.shape) for name in running}:
            Path(f"{name}.in").write_text("0")

    def job(self, resume: object = "", **fate: Any) -> Ran:
        """`hold` and `crash` count the step calls of all loops."""
        Path("go").unlink(missing_ok=True)
        job = dict(end="kill" if "hold" in fate else "finish", hold=0, crash=0, hasty=0) | fate
        events, status, messages = histories.run(self.shape, next(self.letters), job, str(resume))
        return Ran(events, status, "\n".join(messages))

    def fill(self, disk: str) -> None:
        with contextlib.suppress(OSError):
            Path(disk, "filler").write_bytes(bytes(5 << 20))

    def leave_room(self, disk: str, more: int) -> None:
        facts = os.statvfs(disk)
        Path(disk, "filler").write_bytes(bytes(facts.f_bavail * facts.f_frsize - more))

    def assert_refused(self, ran: Ran, words: str) -> None:
        self.assertNotEqual(ran.status, 0, ran)
        self.assertRegex(ran.said, words)


def used(disk: str) -> int:
    return shutil.disk_usage(disk).used


class Choices(Test):
    def test_a_choice_of_the_initial_state_is_recorded(self) -> None:
        for place in "local", "shared":
            self.begin(LATER, place)
            self.job(hold=8)
            self.job("second:0", hold=2)
            self.assertEqual(self.job().restores("second"), [0])

    def test_a_job_that_cannot_record_its_choice_takes_no_step(self) -> None:
        for places, full in (["local"], "local"), (["local", "shared"], "local"), (["shared"], "shared"):
            self.begin(ONE, *places)
            self.job()
            self.fill(full)
            self.assert_refused(ran := self.job(4), "--resume-step cannot record that step 4 is chosen")
            self.assertEqual(ran.restores("first"), [])

    def test_nor_does_it_send_the_next_job_back(self) -> None:
        for full, option in itertools.product(("local", "shared"), (4, "first:4")):
            self.begin(ONE, "local", "shared")
            self.job()
            self.fill(full)
            self.assert_refused(self.job(option), "cannot")
            Path(full, "filler").unlink()
            self.assertEqual(self.job().restores("first"), [6])

    def test_a_choice_that_its_job_never_comes_to_is_carried_out_once(self) -> None:
        for places, hosts in (["local"], 1), (["shared"], 1), (["local", "shared"], 3):
            self.begin(LATER, *places, hosts=hosts, ranks=3)
            self.job()
            self.job("second:4", hold=1)
            self.assertEqual(self.job().result(), "A" * 9 + "C" * 3)
            self.assertEqual(self.job().restores("second"), [6])

    def test_a_mistyped_step_blocks_the_next_job_only_if_nobody_has_been_told(self) -> None:
        for place in "local", "shared":
            self.begin(LATER, place)
            self.job()
            self.assert_refused(self.job("second:3"), "no such checkpoint")
            self.assertEqual(self.job().restores("second"), [6])
            self.job("second:3", hold=1)
            self.assert_refused(self.job(), "an earlier job had --resume-step second:3")
            self.assertEqual(self.job("second:4").restores("second"), [4])

    def test_a_job_that_is_refused_at_its_first_step_asks_nothing_of_its_second(self) -> None:
        for place, second in itertools.product(["local", "shared"], [3, 4]):
            self.begin(LATER, place)
            self.job()
            self.assert_refused(self.job(f"first:3,second:{second}"), "no such checkpoint")
            self.assertEqual(self.job().restores("second"), [6])

    def test_a_step_with_no_name_is_not_that_of_a_loop_that_is_only_one_ranks_first(self) -> None:
        self.begin([["first", 7, 2], ["second", 7, 2]], "shared", ranks=3, subgroup=1)
        self.job()
        self.assertEqual(self.job(4).result(), "A" * 4 + "B" * 10)

    def test_the_loop_around_a_chosen_one_carries_the_choice(self) -> None:
        self.begin([["outer", 4, 2], ["inner", 5, 2]], "shared")
        self.job()
        for path in list(Path("shared/saved/outer.checkpoints").rglob("*step-2*")):
            path.unlink()
        self.job("inner.step-1:2", hold=7)  # as the outer loop has saved step 2
        self.assertEqual(self.job().result()[7:], "BBB" + "C" * 10)

    def test_choices_of_two_loops_are_ordered_however_soon_the_second_comes(self) -> None:
        for _ in range(3):
            self.begin(LATER, "shared")
            self.job()
            self.job("second:4", hold=2)
            self.job("first:2", hold=1)
            self.assertEqual(self.job().restores("second"), [0])

    def test_the_inner_loop_of_the_branch_that_was_left_stays(self) -> None:
        self.begin(NESTED, "local")
        self.job(hold=18)
        self.job(1, hold=13)
        self.assertEqual(self.job("outer:2,inner.step-2:4").restores("inner.step-2"), [4])

    def test_a_save_that_was_cut_short_goes(self) -> None:
        self.begin([["first", 9, 2]], "local")
        self.job(hold=7, end="go on", meanwhile=lambda: (until(lambda: any(Path("local").rglob("*step-6*.receipt")), "a receipt"),
                                                         shutil.copytree("local/0", "before")))
        shutil.copy(next(Path("local/0").glob("store-*/*step-8.rank-0*")), next(Path("before").glob("store-*")))
        shutil.rmtree("local/0"), shutil.copytree("before", "local/0")
        self.assertEqual(self.job(4, hold=3).restores("first"), [4])
        self.assertEqual(list(Path("local").rglob("*step-8*")), [])

    def test_the_name_that_list_shows_of_a_local_disk_is_obeyed(self) -> None:
        self.begin(LATER, "local")
        self.job()
        name = re.search(r"step 6:.*object '([^']*)'", halyard("checkpoint", "list", "local/0").stdout)[1]
        self.assertEqual(self.job(f"{name}:4").restores("second"), [4])

    def test_a_step_that_two_branches_have_is_said_to_be_so(self) -> None:
        for place in "local", "shared":
            self.begin(ONE, place)
            self.job()
            self.assertNotIn("two branches", self.job(4).said)
            self.assertIn("holds a step 6 on two branches", self.job(6).said)

    def test_it_does_not_reject_work_that_has_begun_since(self) -> None:
        self.begin(ONE, "local")
        self.job(), self.job(4)
        note, = Path("local/0").glob("choice-*")
        shutil.rmtree("local/0")
        self.job()
        note.touch(0o600)  # as a machine that has been away would bring it
        self.assertEqual(self.job().restores("first"), [6])


class Redos(Test):
    SURVEY = ["--tasks", 1, "--ranks-per-task", 2]

    def test_the_directory_hears_of_it_before_a_step(self) -> None:
        self.begin(ONE, "local", "shared")
        self.job(options=self.SURVEY)
        self.job(options=[*self.SURVEY, "--redo", 0], hold=1)
        shutil.rmtree("local/0")
        self.assertEqual(self.job(options=self.SURVEY).result(), "C" * 7)

    def test_no_task_begins_unless_the_disks_have_it(self) -> None:
        self.begin(ONE, "local")
        self.job(options=self.SURVEY)
        self.fill("local")
        self.assert_refused(ran := self.job(options=[*self.SURVEY, "--redo", 0]), "cannot record --redo .*No space left")
        self.assertEqual(ran.restores("first"), [])

    def test_a_step_of_a_task_that_is_done_needs_it(self) -> None:
        self.begin(ONE, "local", "shared")
        self.job(options=self.SURVEY)
        self.assert_refused(self.job("first.task-0:4", options=self.SURVEY), "names task 0, which is done.* add --redo 0")
        self.assertEqual(self.job("first.task-0:4", options=[*self.SURVEY, "--redo", 0]).result(), "AAAACCC")


class Inputs(Test):
    def test_that_of_a_finished_inner_loop_is_checked(self) -> None:
        for place, ranks in itertools.product(("local", "shared"), (2, 3)):
            self.begin(NESTED, place)
            self.job(hold=9)
            self.job(hold=8)  # which has that input only from its checkpoint
            Path("inner.step-0.in").write_text("1")
            self.assert_refused(self.job(ranks=ranks), "inner.step-0.in has changed")
            Path("inner.step-0.in").unlink()
            self.assert_refused(self.job(ranks=ranks), "inner.step-0.in is gone")
            Path("inner.step-0.in").write_text("0")
            self.assertEqual(self.job(ranks=ranks).restores("outer"), [2])

    def test_the_user_may_vouch_for_it_once(self) -> None:
        self.begin(NESTED, "shared")
        self.job(hold=9)
        Path("inner.step-0.in").unlink()
        self.job(hold=8, settings={"HALYARD_SAME_WORK": "on"})
        self.assertEqual(self.job().status, 0)

    def test_that_of_an_earlier_loop_that_never_saved_is_checked(self) -> None:
        self.begin([["first", 3, "repeatable"], ["second", 7, 2]], "shared")
        self.job(hold=8)
        Path("first.in").write_text("1")
        self.assert_refused(self.job(), "first.in has changed")

    def test_two_that_have_traded_their_contents_are_refused_on_other_ranks(self) -> None:
        self.begin(ONE, "shared")
        for name in "ab":
            Path(name).mkdir(), Path(name, "trace").write_text(name)
        self.job(options=["--input", "a/", "--input", "b/"])
        os.rename("a", "c"), os.rename("b", "a"), os.rename("c", "b")
        self.assert_refused(self.job(options=["--input", "a/", "--input", "b/"], ranks=3), "has changed")

    def test_a_volume_of_kubernetes_is_known_by_its_files(self) -> None:
        self.begin(ONE, "shared")
        for mounted, text, steps in ("..2027_01", "same", [0]), ("..2027_02", "same", [6]), ("..2027_03", "other", []):
            shutil.rmtree("config", ignore_errors=True)
            Path("config", mounted).mkdir(parents=True), Path("config", mounted, "gain").write_text(text)
            Path("config/..data").symlink_to(mounted), Path("config/gain").symlink_to("..data/gain")
            self.assertEqual(self.job(options=["--input", "config"]).restores("first"), steps)

    def test_a_finished_job_is_refused_though_its_hosts_come_back_as_spares(self) -> None:
        self.begin(ONE, "local", hosts=2)
        self.assertEqual(self.job(command=rules("count"), machines=[0, 1, 2, 3]).status, 0)
        self.assert_refused(self.job(command=rules("count"), machines=[2, 3, 0, 1]), "is of a job that has finished")

    def test_so_is_a_scripts_second_run(self) -> None:
        self.begin(ONE, "shared", ranks=1)
        self.assert_refused(ran := self.job(command=["sh", "-c", '"$0" count && "$0" count', *rules()]), "is of a job that has finished")
        self.assertEqual(ran.restores("count"), [0])


class SkippedSaves(Test):
    def outer_after_notice(self, **fate: int) -> list[int]:
        """The inner loop is long, so that the notice is sure to find the job in it."""
        self.shape["loops"] = [["outer", 4, 1], ["inner", 60, 20]]
        self.job(end="notice", **fate)
        shutil.rmtree("local/0", ignore_errors=True)
        return self.job().restores("outer")

    def test_a_notice_in_an_inner_loop_writes_the_outer_one(self) -> None:
        for places in ["shared"], ["local", "shared"]:
            self.begin(NESTED, *places, interval=1000)
            self.assertEqual(self.outer_after_notice(hold=3 * 61 + 2), [3])

    def test_even_if_a_restart_has_only_restored_that(self) -> None:
        for places in ["shared"], ["local", "shared"]:
            self.begin(NESTED, *places, interval=1000)
            self.assertEqual(self.outer_after_notice(crash=3 * 61 + 2, hold=2), [3])

    def test_a_restart_finds_the_last_of_a_loop_that_was_destroyed(self) -> None:
        self.begin(LATER, "shared", interval=1000)
        self.assertEqual(self.job(crash=8, settings={"DESTROY": 1}).restores("first"), [0, 4])

    def test_a_job_that_ends_leaves_its_last_in_the_directory(self) -> None:
        self.begin(ONE, "local", "shared", interval=1000)
        self.job()
        shutil.rmtree("local/0")
        self.assertEqual(self.job().restores("first"), [6])

    def test_or_else_it_fails(self) -> None:
        self.begin(ONE, "shared", interval=1000)
        self.job(hold=3)
        self.fill("shared")
        self.assert_refused(self.job(), "cannot write a checkpoint .*No space left")


class Tools(Test):
    def test_remove_spares_what_a_job_of_another_size_needs(self) -> None:
        self.begin(ONE, "local")
        self.job(command=rules("pairs"), ranks=4, settings={"HALYARD_INPUTS": os.devnull})
        self.job(command=rules("pairs"), ranks=6, settings={"HALYARD_INPUTS": os.devnull, "END": 22})
        self.assertNotIn("removing", halyard("checkpoint", "remove", "local/0", "--yes").stdout)

    def test_remove_does_not_trust_a_share_of_a_chosen_branch(self) -> None:
        self.begin(ONE, "local", hosts=6, ranks=6)
        self.job()
        self.job(4, hold=1)
        self.assertNotIn("removing", halyard("checkpoint", "remove", "local/0", "--yes").stdout)

    def test_a_folder_that_has_been_set_aside_counts_for_nothing(self) -> None:
        self.begin(ONE, "local")
        self.job()
        folder, = Path("local/0").glob("store-*")
        folder.rename(f"{folder}.old")
        self.job(hold=3)
        self.assertNotIn("removing", halyard("checkpoint", "remove", "local/0", "--yes").stdout)
        self.assertNotIn("step 6", halyard("checkpoint", "list", "local/0").stdout)

    def test_export_takes_the_level_of_a_step_below_zero(self) -> None:
        self.begin(ONE, "shared", ranks=1)
        self.job(command=rules("below-zero"))
        self.assertEqual(halyard("checkpoint", "export", "shared/saved", "u", "u.npy").returncode, 0)
        self.assertEqual(struct.unpack("d", Path("u.npy").read_bytes()[-8:]), (-8 % 3,))

    @unittest.skipUnless(shutil.which("strace"), "it needs strace")
    def test_remove_syncs_after_the_last_file(self) -> None:
        self.begin(ONE, "shared")
        self.job()
        command = [program("halyard"), "checkpoint", "remove", "shared/saved", "--step", "6", "--yes"]
        subprocess.run(["strace", "-o", "calls", "-e", "trace=unlinkat,fsync", *command], capture_output=True,
                       env=os.environ | {"ASAN_OPTIONS": "detect_leaks=0"})
        self.assertRegex(Path("calls").read_text(), r'step-6\.saved", 0\) += 0\nfsync')


class Disks(Test):
    def test_a_restart_beside_another_branch_still_makes_room(self) -> None:
        self.begin([["first", 15, 2]], "shared")
        self.job(hold=7)
        self.leave_room("shared", used("shared") // 2)
        ran = self.job(4, crash=6)
        self.assertEqual((ran.status, ran.restores("first")), (0, [4, 8]), ran)

    def test_ended_inner_loops_give_up_their_older_checkpoints_for_room(self) -> None:
        self.begin([["outer", 5, 2], ["inner", 5, 2]], "local")
        self.job(hold=6)
        self.leave_room("local", 3 * used("local") // 2)  # for five in all
        self.assertEqual(self.job().status, 0)

    def test_a_save_is_not_said_to_be_in_a_directory_that_has_gone(self) -> None:
        self.begin(ONE, "local", "shared", ranks=1)
        ran = self.job(command=["sh", "-c", '[ ! -d shared/saved ] || umount --lazy shared; exec "$0" heedless', *rules()], crash=1)
        self.assertEqual([text for event, _, _, text in ran.events if event == "saved"], ["directory", "hosts"], ran)

    @unittest.skipUnless(shutil.which("strace"), "it needs strace")
    def test_one_that_is_slow_to_search_is_not_dead(self) -> None:
        self.begin(ONE, "local", ranks=16)
        self.job()
        slowly = ["strace", "-f", "--seccomp-bpf", "-o", "calls", "-e", "trace=openat", "-e", "inject=openat:delay_enter=250ms",
                  *(f"-P{path.name}" for path in Path("local").rglob("*.part"))]
        ran = self.job(wrapper=slowly, settings={"HALYARD_STARTUP_TIMEOUT": "8s", "ASAN_OPTIONS": "detect_leaks=0"})
        self.assertEqual(ran.restores("first"), [6], ran.said)

    def test_a_lease_on_a_file_is_waited_for(self) -> None:
        self.begin(ONE, "shared")
        self.job()
        for path in "first.in", next(Path("shared").rglob("*step-6.part")):
            with open(path) as file:
                self.addCleanup(signal.signal, signal.SIGIO, signal.signal(signal.SIGIO, lambda *_: file.close()))
                fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
                self.assertEqual(self.job().restores("first"), [6])


class Records(Test):
    def test_new_shots_are_progress_after_hundreds_have_been_destroyed(self) -> None:
        self.begin(ONE, ranks=1)
        ran = self.job(command=rules("sweep"), crash=1)
        self.assertEqual((ran.status, ran.restores("shot-360")), (0, [0]), ran.said)

    def test_swapped_levels_are_refused_beside_eight_other_fields(self) -> None:
        self.begin(ONE)
        self.assert_refused(self.job(command=rules("tracers"), crash=1), "the time levels have changed places")


class OpenBugs(Test):
    """Each has a trigger, and a control without it."""

    def list_after(self, resume: object) -> None:
        self.begin(LATER, "shared")
        self.job()
        self.job(resume, hold=1)
        listed = re.search(r"step (\d+):.*a job takes this one", halyard("checkpoint", "list", "shared/saved").stdout.partition("second")[2])
        self.assertEqual(self.job().restores("second"), [int(listed[1]) if listed else 0], "list has named another")

    def test_list_after_a_choice(self) -> None:
        self.list_after(2)

    def test_list_with_no_choice(self) -> None:
        self.list_after("")

    def rename_program(self, more: bytes) -> None:
        self.begin(ONE, "local")
        shutil.copy(*rules(), "old"), shutil.copy(*rules(), "new")
        with open("new", "ab") as file:
            file.write(more)
        self.job(command=["./old", "count"])
        self.assertNotEqual(self.job(command=["./new", "count"]).status, 0, "it has started afresh")

    def test_a_renamed_and_rebuilt_program(self) -> None:
        self.rename_program(b"rebuilt")

    def test_a_renamed_program(self) -> None:
        self.rename_program(b"")

    def save_outer_loop_every(self, steps: int) -> None:
        self.begin([["outer", 9, steps], ["inner", 5, 2]], "local")
        self.job(hold=6)
        self.leave_room("local", 2 * used("local"))  # for three of each loop
        self.assertEqual(self.job().status, 0, "the disk has stayed full")

    def test_many_inner_loops_between_two_outer_saves(self) -> None:
        self.save_outer_loop_every(8)

    def test_one_inner_loop_between_two_outer_saves(self) -> None:
        self.save_outer_loop_every(1)


if __name__ == "__main__":
    enter_private_namespaces()
    unittest.main()
