"""A declared file is that of a calm run. Each class has some of the cases that a simpler rule gets wrong."""
import shutil
import subprocess
import sys
import unittest

from faults.disk import Disk
from harness import enter_private_namespaces
from programs import FilesTest, numbers
from scripts import PYTHON

ONE_LOOP = """
file = declared(os.environ.get("NAME", "report"))
print("heading", file=file)
loop(saving(), lambda step: (print(step, file=file), reach(step, file)))
"""
WHOLE = "heading\n" + numbers(12)


class OneLoop(FilesTest):
    def test_a_restart_from_before_the_first_save_and_two_from_one_step(self) -> None:
        self.program(ONE_LOOP)
        self.assert_right(self.job("3 8 6 11"), WHOLE)

    def test_a_file_that_the_work_opens_and_closes(self) -> None:
        self.program("""
            def work(first):
                with declared() as file:
                    print("from", first, file=file)
                    for step in range(first, 12):
                        checkpoint.step(step), checkpoint.wait()
                        print(step, file=file), reach(step, file)
                reach("closed")
                say(repr(open("report").read()))
            checkpoint = saving()
            checkpoint.run(work)""")
        self.assertEqual(self.lines(self.job("8 closed")), [repr("from 0\n" + numbers(12))])

    def test_one_that_is_closed_before_the_save_outlives_a_set_up_that_opens_it(self) -> None:
        self.program("""
            file = declared()
            loop(saving(), lambda step: (step < 3 and print(step, file=file), step == 3 and file.close(), reach(step)))""")
        self.assert_right(self.job("7 11"), numbers(3))

    def test_it_is_whole_once_it_is_closed_though_the_repeated_lines_are_shorter(self) -> None:
        steps = """
            file = declared()
            loop(saving(), lambda step: (print(step, end=" " * 40 * (step > 9 and not halyard.incarnation()) + "\\n", file=file), reach(step, file)))
            """
        self.program(steps + "file.close(); WRITES and say(repr(open('report').read()))")
        self.assertEqual(self.lines(self.job("11"))[-1], repr(numbers(12)))
        self.program(steps + "halyard.finalize(); os._exit(0)")
        self.lines(self.job("11"))
        self.assertEqual(self.text(), numbers(12))

    def test_its_writer_reads_back_only_what_it_has_written(self) -> None:
        self.program("""
            def read(name):
                WRITES and say(repr(open(name).read()))
            with declared("settings") as file:
                print("of incarnation", halyard.incarnation(), file=file)
            read("settings")
            file = declared()
            loop(saving(), lambda step: (print(step, file=file, flush=True), step == 6 and read("report"), reach(step)))""")
        (self.folder / "settings").write_text("an earlier job's\n")
        self.assertEqual([line for line in self.lines(self.job("9")) if not line.startswith("from")],
                         list(map(repr, ["of incarnation 0\n", numbers(7), "of incarnation 1\n", numbers(7)])))
        self.assertEqual((self.text(), self.text("settings")), (numbers(12), "of incarnation 0\n"))

    def test_its_writer_finds_the_length_that_it_has_written(self) -> None:
        self.program("""
            file = declared()
            def advance(step):
                print(step, file=file, flush=True)
                assert not WRITES or os.stat("report").st_size == os.lstat("report").st_size == len("".join(map("{}\\n".format, range(step + 1))))
                reach(step)
            loop(saving(), advance)""")
        (self.folder / "report").write_text("an earlier job's\n" * 9)
        self.assert_right(self.job("9"), numbers(12))

    def test_no_other_reader_gets_an_earlier_runs_bytes(self) -> None:
        for reader in "WRITES or print(open('settings').read(), end='', flush=True)", "WRITES and os.system('cat settings')":
            with self.subTest(reader):
                self.program(f"""
                    with declared("settings") as file:
                        print("new", file=file)
                    halyard.world.barrier(), ({reader}), halyard.world.barrier()
                    loop(saving(), reach)""")
                (self.folder / "settings").write_text("old and longer\n")
                self.assertEqual([line for line in self.lines(self.job("8")) if not line.startswith("from")], ["new"] * 2)
                self.assertEqual(self.text("settings"), "new\n")

    def test_a_reader_that_stays_open_follows_it(self) -> None:
        self.program(ONE_LOOP.replace("loop(", "reader = WRITES and open('report')\nloop(") + "file.flush(); WRITES and say(repr(reader.read()))")
        self.assertEqual(self.lines(self.job("8"))[-1], repr(WHOLE))

    def test_saves_by_hand(self) -> None:
        self.program("""
            file, checkpoint = declared(), saving(interval=0)
            try:
                first = checkpoint.restore()
            except halyard.NoCheckpoint:
                first = 0
            for step in range(first, 12):
                print(step, file=file), reach(step, file)
                if step % 4 == 3:
                    checkpoint.save(step + 1), checkpoint.wait()
            reach("end")
            print("end", file=file)""")
        self.assert_right(self.job("6 end"), numbers(12) + "end\n")

    def test_a_process_that_rejoins(self) -> None:
        self.program("""
            kept = declared("kept")
            while True:
                try:
                    file = declared()
                    loop(saving(), lambda step: (print(step, file=file), print(step, file=kept), reach(step, kept)))
                    break
                except halyard.PeerFailed:
                    halyard.rejoin()""")
        self.assert_right(self.job("3 8", REJOIN=1), numbers(12))
        self.assertEqual(self.text("kept"), numbers(12))

    def test_many_files(self) -> None:
        self.program("""
            files = [declared(f"trace-{each}") for each in range(200)]
            loop(saving(), lambda step: ([print(step, file=file) for file in files], reach(step, files[0])))""")
        for directory in {}, {"DIRECTORY": "saved"}:
            self.lines(self.job("8 11", **directory))
            self.assertEqual({self.text(f"trace-{each}") for each in range(200)}, {numbers(12)})

    def test_a_second_rank_and_a_second_open_are_refused(self) -> None:
        self.program("file = halyard.open_file('report'); halyard.world.barrier()")
        self.assert_fails(self.job(options=""), "another rank has opened 'report' too")
        self.program("declared().close(); declared()")
        self.assert_fails(self.job(options=""), "'report' has been opened before")

    def test_one_that_is_emptied_meanwhile_is_named(self) -> None:
        for place, more in (7, "pass"), (11, "print('more', file=file)"):
            self.program(f"""
                file = declared()
                def advance(step):
                    print(step, file=file, flush=True)
                    if WRITES and step == {place}:
                        open("report", "w").close()
                        {more}
                loop(saving(), advance)""")
            self.assert_in_doubt(self.job(), "the file 'report' no longer has the bytes that were written")


class SeveralLoops(FilesTest):
    def test_an_outer_loop_restores_and_writes_before_the_inner_one(self) -> None:
        self.program("""
            file = declared()
            def shot(number):
                print("shot", number, "of incarnation", "+" * (halyard.incarnation() if number < 2 else 0), file=file)
                with declared(f"shot-{number}") as own:
                    inner = saving("inner")
                    loop(inner, lambda step: (print(step, file=file), print(step, file=own), own.flush(), reach(f"{number}.{step}", file)))
                reach(f"{number}.end")
            loop(saving(interval=2), shot, 4)""")
        expected = "".join(f"shot {number} of incarnation \n" + numbers(12) for number in range(4))
        self.assert_right(self.job("1.8 1.end 3.2 3.7"), expected)
        self.assertEqual({self.text(f"shot-{number}") for number in range(4)}, {numbers(12)})

    def finished_loop(self, stamp: str, saves_again: bool) -> None:
        self.program(f"""
            file, first = declared(), saving("first")
            def advance(step):
                print(step, {stamp}, file=file)
                if {saves_again} and halyard.incarnation() == 1 and step == 11:
                    first.save(12)
            loop(first, advance)
            loop(saving("second"), lambda step: (print(step, file=file), reach(step, file)))""")

    def test_a_finished_loop_repeats_its_last_steps_with_other_output(self) -> None:
        self.finished_loop("'+' * halyard.incarnation()", False)
        self.assert_right(self.job("8 11"), numbers(12).replace("\n", " \n") + numbers(12))

    def test_and_saves_them(self) -> None:
        self.finished_loop("halyard.incarnation()", True)
        self.assert_right(self.job("8 9"), numbers(12).replace("\n", " 0\n") + numbers(12))

    def test_even_if_that_output_has_another_length(self) -> None:
        self.finished_loop("'+' * halyard.incarnation()", True)
        self.assert_right(self.job("8"), numbers(12).replace("\n", " \n") + numbers(12))

    def test_an_error_between_two_loops_costs_the_second_no_saved_output(self) -> None:
        self.program("""
            with declared() as file:
                loop(saving("first"), lambda step: print(step, file=file))
                assert "NO_INPUT" not in os.environ or not WRITES
                loop(saving("second"), lambda step: (print(step, file=file), reach(step, file)))""")
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        self.assert_fails(self.job(options="", DIRECTORY="saved", NO_INPUT=1), "AssertionError")
        self.assert_right(self.job(DIRECTORY="saved"), numbers(12) * 2)

    def test_the_first_loop_has_never_saved(self) -> None:
        self.program("""
            file = declared()
            loop(saving("short"), lambda step: print("short", step, file=file), 3)
            loop(saving("second"), lambda step: (print(step, file=file), reach(step, file)))""")
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        self.assert_right(self.job(DIRECTORY="saved"), numbers(3, "short ") + numbers(12))


class OtherJobs(FilesTest):
    def killed_at(self, step: int) -> None:
        self.assert_fails(self.job(str(step), options="", DIRECTORY="saved"), "killed")

    def test_an_old_step_is_resumed_and_written_past_and_then_the_further_one(self) -> None:
        self.program(ONE_LOOP)
        self.killed_at(6)
        shutil.copytree(self.folder / "saved", self.folder / "old")
        self.killed_at(11)
        self.assert_fails(self.job("7", options="", DIRECTORY="old"), "killed")
        self.assertEqual(self.lines(self.job(DIRECTORY="saved")), ["from 10"])
        self.assertEqual(self.text(), WHOLE)

    def test_a_file_that_is_shorter_or_different_is_refused_and_stays(self) -> None:
        self.program(ONE_LOOP)
        self.killed_at(8)
        right = self.text()
        for wrong, words in (right[:12], "has only 12"), (right.replace("3", "x"), "has others in their place"):
            self.remove_side_files()
            (self.folder / "report").write_text(wrong)
            status, _, errors = self.outcome(self.job(DIRECTORY="saved"))
            self.assertRegex(errors, f"wrote 18 bytes to the file 'report', which now {words}; .*HALYARD_IGNORE_FILES=report")
            self.assertEqual((status, self.text(), errors.count("restarting")), (1, wrong, 0))
        self.remove_side_files()
        (self.folder / "report").write_text("")
        self.assert_right(self.job(DIRECTORY="saved", HALYARD_IGNORE_FILES="report"), "heading\n" + numbers(12)[10:])

    def test_a_set_up_that_fails_costs_no_saved_output(self) -> None:
        self.program(ONE_LOOP)
        self.killed_at(8)
        self.program("file = declared(); print('no input', file=file); file.close(); halyard.finalize(); sys.exit(3)")
        self.assertEqual(self.outcome(self.job(DIRECTORY="saved"))[0], 3)
        self.program(ONE_LOOP)
        self.assert_right(self.job(DIRECTORY="saved"), WHOLE)

    def test_a_shorter_run_leaves_nothing_of_a_longer_one(self) -> None:
        self.program(ONE_LOOP)
        self.killed_at(9)
        self.assert_right(self.job(DIRECTORY="saved", STEPS=6), "heading\n" + numbers(6))
        self.assert_right(self.job(STEPS=2), "heading\n" + numbers(2))

    def test_a_file_that_was_not_declared_when_it_was_saved(self) -> None:
        self.program(ONE_LOOP.replace("declared(", "(lambda name: open(name if WRITES else os.devnull, 'w'))("))
        self.killed_at(8)
        self.program(ONE_LOOP)
        self.assert_right(self.job(DIRECTORY="saved"), WHOLE)

    def test_a_checkpoint_with_no_note_of_it_costs_it_no_byte(self) -> None:
        self.program("loop(saving(), reach)")
        self.killed_at(8)
        (self.folder / "report").write_text(numbers(7))
        self.program(ONE_LOOP)
        self.assert_in_doubt(self.job(DIRECTORY="saved"), "the file 'report' is not in the checkpoint's notes")
        self.assertEqual(self.text(), numbers(7) + numbers(12)[10:])

    def test_a_job_that_is_moved_with_its_files(self) -> None:
        self.program(ONE_LOOP)
        (self.folder / "one").mkdir()
        self.assert_fails(self.start("../main.py", within="one", DEATHS=8, DIRECTORY="saved"), "killed")
        shutil.copytree(self.folder / "one", self.folder / "two")
        self.assertEqual(self.lines(self.start("../main.py", within="two", DIRECTORY="saved")), ["from 5"])
        self.assertEqual(self.text("two/report"), WHOLE)


class OtherRanks(FilesTest):
    RECUT = """
        names = ["first"] * WRITES + ["last"] * (halyard.rank() == halyard.size() - 1) + [str(halyard.rank())] * ("OWN" in os.environ)
        files = [halyard.open_file(name) for name in names]
        checkpoint = saving()
        checkpoint.mark_alike("u")
        loop(checkpoint, lambda step: ([print(step, file=file, flush=True) for file in files], reach(step)))"""

    def test_a_file_follows_its_name_to_another_rank(self) -> None:
        self.program(self.RECUT)
        for place in {"DIRECTORY": "saved", "options": ""}, {"options": "--checkpoint-dir disk"}:
            self.assert_fails(self.job("7", ranks=3, **place), "killed")
            self.assert_fails(self.job("11", ranks=2, **place), "killed")
            self.assertEqual(self.lines(self.job(ranks=4, **place)), ["from 10"])
            self.assertEqual((self.text("first"), self.text("last")), (numbers(12),) * 2)

    def test_that_of_a_rank_which_has_gone_is_named(self) -> None:
        self.program(self.RECUT)
        self.assert_fails(self.job("3", ranks=3, options="", DIRECTORY="saved", OWN=1), "killed")
        self.assert_fails(self.job("7", ranks=3, options="", DIRECTORY="saved", OWN=1), "killed")
        self.assert_in_doubt(self.job(ranks=2, DIRECTORY="saved", OWN=1), "the file '2' is of a rank that this job does not have")


class Added(FilesTest):
    def test_ranks_share_a_file_in_which_each_step_has_its_place(self) -> None:
        self.program("""
            descriptor, held = os.open("shared", os.O_WRONLY | os.O_CREAT), []
            def flush():
                while held:
                    os.pwrite(descriptor, *held.pop())
            halyard.add_file("shared", flush)
            loop(saving(), lambda step: (held.append((b"%x" % step, 2 * step + halyard.rank())), reach(step)))
            flush()""")
        self.assert_right(self.job("7 11"), "".join(f"{step:x}" * 2 for step in range(12)), "shared")

    def test_hdf5(self) -> None:
        if subprocess.run([PYTHON, "-c", "import h5py"]).returncode:
            self.skipTest("this needs h5py")
        self.program("""
            import h5py
            def work(first):
                name = f"{halyard.rank()}.h5"
                if first == 0:
                    with h5py.File(name, "w") as file:
                        file["rows"] = np.zeros(12)
                with halyard.add_file(h5py.File(name, "r+")) as file:
                    rows = file["rows"]
                    for step in range(first, 12):
                        checkpoint.step(step), checkpoint.wait()
                        rows[step] = step
                        reach(step)
                assert list(h5py.File(name)["rows"]) == list(range(12))
            checkpoint = saving()
            checkpoint.run(work)
            loop(saving("later"), abs)""")
        self.lines(self.job("7 11"))

    def test_one_that_the_set_up_empties_is_refused(self) -> None:
        self.program("""
            file = halyard.add_file(open(f"{halyard.rank()}", "w"))
            loop(saving(), lambda step: (print(step, file=file), reach(step)))""")
        self.assert_fails(self.job("7"), "the file '0' had 10 bytes at the checkpoint, and now has 0; create it only at step 0")


class Disks(FilesTest):
    def test_a_power_cut(self) -> None:
        try:
            disk = Disk(self.folder)
        except SystemExit:
            self.skipTest("this needs loop devices and ext4")
        self.program(ONE_LOOP)
        places = {"DIRECTORY": "saved", "NAME": disk.path / "report"}
        self.assert_fails(self.job("8", options="", **places), "killed")
        disk.lose_power()
        disk.restart()
        self.assertEqual(self.lines(self.job(**places)), ["from 5"])
        self.assertEqual((disk.path / "report").read_text(), WHOLE)

    def test_a_full_disk_fails_the_save_and_the_next_job_goes_on(self) -> None:
        disk = self.mount("-t", "tmpfs", "-o", "size=16k", "none", on="small")
        self.program("""
            file = declared("small/report")
            loop(saving(), lambda step: file.write(f"{step:2000}\\n" if step < 8 else f"{step:500}\\n"))""")
        self.assert_fails(self.job(options="", DIRECTORY="saved"), r"step 10 is not saved.*\(No space left on device\)")
        subprocess.run(["mount", "-o", "remount,size=1m", disk], check=True)
        self.assertEqual(self.lines(self.job(DIRECTORY="saved")), ["from 5"])
        self.assertEqual(self.text("small/report").split(), numbers(12).split())

    def test_a_hosts_own_disk_is_warned_of(self) -> None:
        self.program(ONE_LOOP)
        status, _, errors = self.outcome(self.job(hosts=2))
        self.assertEqual((status, errors.count("the file 'report' is on this host's own disk")), (0, 1), errors)

    def test_another_machine_has_an_earlier_jobs_file_of_that_name(self) -> None:
        self.program(ONE_LOOP)
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        (self.folder / "report").rename(self.folder / "on the first machine")
        self.remove_side_files()
        (self.folder / "report").write_text(numbers(20, "old "))
        script = f"hostname spare && exec {PYTHON} main.py"
        job = self.start("--uts", "sh", "-c", script, program="unshare", DIRECTORY="saved")
        self.assertEqual(self.assert_in_doubt(job, "the file 'report' was on another host's own disk"), ["from 5"])
        self.assertEqual(self.text(), numbers(20, "old ") + numbers(12)[10:])


if __name__ == "__main__":
    if any(word.startswith("Disks") for word in sys.argv):
        enter_private_namespaces()
    unittest.main()
