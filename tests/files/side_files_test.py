"""The cases that the rule of side files has to be helped with: see journal/side-files.md."""
import errno
import gzip
import os
import shutil
import stat
import subprocess
import sys
import tarfile
import textwrap
import unittest
from pathlib import Path

from declared_test import ONE_LOOP, WHOLE
from faults.disk import Disk
from harness import enter_private_namespaces, test_program
from programs import HEAD, IN_DOUBT, FilesTest, numbers
from scripts import PYTHON


class Names(FilesTest):
    def test_another_job_opens_it_meanwhile(self) -> None:
        self.write("halyard.init(); halyard.open_file('report').write('another'); os._exit(1)", "other.py")
        self.program(ONE_LOOP.replace("reach(step, file)", "str(step) == os.environ['HOLD'] and WRITES and hold('go'), reach(step, file)"))
        for step, deaths in (3, ""), (11, ""), (6, "8"):
            with self.subTest(step):
                job = self.job(deaths, HOLD=step)
                job.await_matches("holding go", 1)
                self.assertEqual(self.outcome(self.start("other.py", ranks=1))[0], 1)
                (self.folder / "go").touch()
                self.assert_right(job, WHOLE)
            (self.folder / "go").unlink()

    def test_a_job_that_is_refused_puts_it_back(self) -> None:
        self.program("with declared('settings') as file: file.write(os.environ['TEXT'])" + ONE_LOOP)
        self.assert_fails(self.job("8", options="", DIRECTORY="saved", TEXT="first"), "killed")
        before = self.text()
        self.assert_fails(self.job(options="--resume-step 7", DIRECTORY="saved", TEXT="second"), "step 7")
        self.assertEqual((self.text(), self.text("settings")), (before, "first"))
        self.assert_right(self.job(DIRECTORY="saved", TEXT="third"), WHOLE)

    def test_it_is_renamed_or_packed_after_the_last_loop(self) -> None:
        self.program(ONE_LOOP + "file.close(); WRITES and os.rename('report', 'done'); reach('end')")
        self.assert_right(self.job("end"), WHOLE, "done")
        self.program(ONE_LOOP + "file.close(); assert not WRITES or os.system('rm -f report.gz; gzip report') == 0; reach('end')")
        self.lines(self.job("end"))
        self.assertEqual(gzip.decompress((self.folder / "report.gz").read_bytes()).decode(), WHOLE)

    def test_what_the_program_changes_once_it_is_closed_stays(self) -> None:
        self.program(ONE_LOOP + """file.close(); WRITES and open("report", "r+").write("H")
loop(saving("later"), lambda step: reach(f"later{step}"))""")
        self.assert_right(self.job("later8"), WHOLE.capitalize())

    def test_one_that_is_renamed_while_steps_write_it_is_named(self) -> None:
        self.program(ONE_LOOP.replace("reach(step, file)", "step == 2 and WRITES and os.rename('report', 'other'), reach(step, file)"))
        self.assert_in_doubt(self.job("8"), "the file 'report' had been renamed or removed at the checkpoint")

    def test_one_that_a_saved_step_has_closed_may_be_renamed_after_a_restart(self) -> None:
        self.program("""
            file = declared()
            def advance(step):
                step < 3 and print(step, file=file), step == 3 and file.close()
                step == 7 and WRITES and os.rename("report", "done"), reach(step)
            halyard.ignore_files("done")
            loop(saving(), advance)""")
        self.assert_right(self.job("6 11"), numbers(3), "done")

    def test_a_successor_of_one_that_has_gone_is_not_deleted(self) -> None:
        self.program("""
            declared().close()
            loop(saving(), lambda step: (WRITES and step in (2, 7) and os.system("rm report" if step == 2 else "echo new >report"), reach(step)))""")
        self.assert_right(self.job("6 11"), "new\n")

    def test_one_that_steps_write_again_by_other_means_goes_back(self) -> None:
        for change, expected in ('"a").write(f"{step}\\n")', "0\n" + numbers(12)), ('"r+").write(str(int(open("report").read()) + 1))', "12"):
            self.program(f"""
                with declared() as file:
                    print(0, file=file)
                loop(saving(), lambda step: (WRITES and open("report", {change}, reach(step)))""")
            self.assert_right(self.job("7 11"), expected)

    def test_one_that_is_open_by_other_means_at_the_save_is_named(self) -> None:
        self.program("""
            declared().close()
            file = open("report" if WRITES else os.devnull, "a")
            print("heading", file=file, flush=True)
            loop(saving(), lambda step: (print(step, file=file), reach(step, file)))""")
        self.assert_in_doubt(self.job("8"), "the file 'report'")

    def test_and_one_that_another_rank_adds_to_just_after_the_saves_look(self) -> None:
        self.program("""
            def work(first):
                for step in range(first, 12):
                    checkpoint.step(step)
                    WRITES and step == 5 and open("go", "w").close()
                    checkpoint.wait(), reach(step)
                    WRITES and step == 4 and declared().close()
                    halyard.world.barrier()
                    if step == 4 and not WRITES:
                        hold("go"), open("report", "a").write("late")
            halyard.ignore_files("go")
            checkpoint = saving()
            checkpoint.run(work)""")
        self.assert_in_doubt(self.job("8"), "the file 'report'")

    def test_side_files_of_other_work_stay_until_that_has_ended_and_do_not_pile_up(self) -> None:
        self.program(ONE_LOOP)
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        counts = set()
        for directory in None, "saved too", None:
            self.lines(self.job(STEPS=3, **{"DIRECTORY": directory} if directory else {}))
            counts.add(len(self.side_files()))
        self.assertEqual(len(counts), 1)
        self.assert_right(self.job(DIRECTORY="saved"), WHOLE)

    def test_another_job_opens_it_between_finalize_and_exit(self) -> None:
        self.write("halyard.init(); halyard.open_file('report'); os._exit(1)", "other.py")
        self.write(HEAD + ONE_LOOP + "file.close(); halyard.finalize()\nsay = lambda *words: print(*words, flush=True)\nWRITES and hold('go')")
        job = self.job()
        job.await_matches("holding go", 1)
        self.assertEqual(self.outcome(self.start("other.py", ranks=1))[0], 1)
        (self.folder / "go").touch()
        self.assert_right(job, WHOLE)

    def test_a_job_with_no_loop_leaves_no_side_file(self) -> None:
        self.program("with declared() as file: file.write('new')")
        (self.folder / "report").write_text("old")
        self.assert_right(self.job(), "new")

    def test_its_folder_may_be_removed(self) -> None:
        self.program("os.makedirs('scratch', exist_ok=True)" + ONE_LOOP +
                     "file.close(); WRITES and (os.rename('scratch/r', 'done'), os.rmdir('scratch')); reach('end')")
        self.assert_right(self.job("8 end", NAME="scratch/r"), WHOLE, "done")

    def test_other_ranks_find_a_closed_one_as_at_the_save_once_they_have_restored(self) -> None:
        self.program("""
            with declared() as file:
                print(halyard.incarnation(), file=file)
            def work(first):
                assert open("report").read() == "0\\n"
                for step in range(first, 12):
                    checkpoint.step(step), checkpoint.wait(), reach(step)
            checkpoint = saving()
            checkpoint.run(work)""")
        self.assert_right(self.job("8"), "0\n")

    def test_links_and_the_mode_stay(self) -> None:
        self.program(ONE_LOOP)
        (self.folder / "scratch").mkdir()
        (self.folder / "report").symlink_to("scratch/target")
        self.assert_right(self.job("8"), WHOLE, "scratch/target")
        (self.folder / "scratch/target").chmod(0o600)
        self.assert_right(self.job("8"), WHOLE, "scratch/target")
        self.assertEqual(stat.S_IMODE((self.folder / "report").stat().st_mode), 0o600)
        os.link(self.folder / "scratch/target", self.folder / "second name")
        self.assert_right(self.job("3 8", STEPS=9), "heading\n" + numbers(9), "second name")
        self.assertTrue((self.folder / "report").is_symlink())

    def test_a_device_is_never_moved_and_a_long_name_will_do(self) -> None:
        self.program(ONE_LOOP)
        (self.folder / "report").symlink_to(os.devnull)
        self.assert_right(self.job("8"), "")
        self.assert_right(self.job("8", NAME="n" * 255), WHOLE, "n" * 255)

    def test_the_program_may_lock_it(self) -> None:
        self.program(ONE_LOOP + "import fcntl; WRITES and fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB)")
        self.assert_right(self.job("8"), WHOLE)


class Points(FilesTest):
    BY_HAND = """
        def work(first):
            with declared() as file:
                print("heading", file=file)
                for step in range(first, 12):
                    checkpoint.step(step)
                    {}
                    reach(step, file)
                print("end", file=file)
            reach("end")
        checkpoint = saving(interval=100)
        checkpoint.run(work)"""
    SAVE = "step % 4 == 3 and (checkpoint.save(step + 1), checkpoint.wait())"

    def test_a_save_by_hand_after_a_step_and_after_the_last(self) -> None:
        self.program(self.BY_HAND.format(f"print(step, file=file), {self.SAVE}"))
        self.assert_right(self.job("5 end end"), WHOLE + "end\n")

    def test_and_a_heading_that_only_step_0_writes_and_the_last_line_repeats(self) -> None:
        text = self.BY_HAND.replace('print("heading"', 'first or print("heading"').replace('print("end"', 'print("heading\\nend"')
        self.program(text.format(f"print(step, file=file), {self.SAVE}"))
        self.assert_right(self.job("end"), WHOLE + "heading\nend\n")
        self.assert_in_doubt(self.job("11"), "the file 'report' may have a heading twice")

    def test_or_that_is_all_of_the_last_line(self) -> None:
        text = self.BY_HAND.replace('print("heading"', 'first or print("heading"').replace('print("end"', 'print("heading"')
        self.program(text.format(f"print(step, file=file), {self.SAVE}"))
        self.assert_right(self.job("end"), WHOLE + "heading\n")
        self.assert_in_doubt(self.job("11"), "the file 'report' may have a heading twice")

    def test_a_line_after_the_only_save_is_named(self) -> None:
        self.program(self.BY_HAND.format("step == 3 and (checkpoint.save(4), checkpoint.wait()), print(step, file=file)"))
        self.assert_in_doubt(self.job("3"), "the file 'report' is written between a save by hand")

    def test_a_line_before_a_save_that_is_not_repeated_is_named(self) -> None:
        save, line = "step == 4 and not first and (checkpoint.save(4), checkpoint.wait())", "print(step, file=file)"
        self.program(self.BY_HAND.format(f"{line}, {save}"))
        self.assert_in_doubt(self.job("6"), "the file 'report' has a line from before a save by hand again")
        self.program(self.BY_HAND.format(f"{save}, {line}"))
        self.assert_right(self.job("6"), WHOLE + "end\n")

    NO_STEP_CALLS = """
        def work(first):
            {}
            for step in range(first, 12):
                print({}, file=file), checkpoint.save(step + 1), checkpoint.wait(), reach(step)
        file, checkpoint = declared(), saving(interval=0)
        checkpoint.run(work)"""

    def test_a_heading_in_a_loop_with_no_step_calls_is_named_but_not_a_trace_of_zeros(self) -> None:
        self.program(self.NO_STEP_CALLS.format('print("heading", file=file)', "step"))
        self.assert_in_doubt(self.job("6"), "the file 'report' has a line from before a save by hand again")
        self.program(self.NO_STEP_CALLS.format("", "0"))
        self.assert_right(self.job("6"), "0\n" * 12)

    def test_a_save_by_hand_within_a_step(self) -> None:
        self.program(self.BY_HAND.format("print(step, file=file), step == 4 and (checkpoint.save(step), checkpoint.wait())"))
        self.assert_right(self.job("6 5"), WHOLE + "end\n")

    def test_what_is_written_after_a_save_by_hand_is_named(self) -> None:
        self.program(self.BY_HAND.format(f"{self.SAVE}, print(step, file=file)"))
        words = "the file 'report' is written between a save by hand and the next step call"
        status, _, errors = self.outcome(self.job())
        self.assertEqual((status, errors.count(words)), (0, 1), errors)
        for deaths in "3", "9":
            self.assert_in_doubt(self.job(deaths), "at rank 0, " + words)

    def test_of_two_objects_the_later_save_wins(self) -> None:
        for order in "fields, table", "table, fields":
            self.program(f"""
                file, fields, table, first = declared(), saving("fields", 0), saving("table", 0), 0
                print("heading", file=file)
                for each in {order}:
                    try:
                        first += each.restore()
                    except halyard.NoCheckpoint:
                        each.save(0), each.wait()
                for step in range(first, 12):
                    print(step, file=file), reach(step, file)
                    step % 4 == 3 and (fields.save(step + 1), fields.wait())""")
            self.assert_right(self.job("6 9"), WHOLE)

    def test_one_that_a_step_opens_and_keeps_open_is_named(self) -> None:
        self.program("""
            files = []
            loop(saving(), lambda step: (files or files.append(declared()), print(step, file=files[0]), reach(step)))""")
        words = "the file 'report' is opened in the middle of the work"
        status, _, errors = self.outcome(self.job())
        self.assertEqual((status, errors.count(words)), (0, 1), errors)
        self.assert_in_doubt(self.job("8"), "at rank 0, " + words)
        self.assertEqual(self.text(), numbers(12))

    def test_a_checkpoint_of_version_0_3_0(self) -> None:
        """That version has saved it, killed in the second loop, with TEXT=old. The report has lines of lost steps."""
        with tarfile.open(Path(__file__).with_name("saved-by-0.3.0.tar.gz")) as archive:
            archive.extractall(self.folder)
        for path in self.folder.glob("saved/**/*"):
            os.chown(path, os.getuid(), os.getgid())
        os.chown(self.folder / "saved", os.getuid(), os.getgid())
        self.program(OLD_PROGRAM)
        self.assertEqual(self.lines(self.job(DIRECTORY="saved", HALYARD_SAME_WORK="on")), ["from 10", "from 5"])
        self.assertEqual((self.text(), self.text("settings"), self.text("snapshot-3")), (WHOLE + numbers(12), "old\n", "3\n"))
        self.assertEqual(self.text("placed"), "0123456789ab")


OLD_PROGRAM = """
with declared("settings") as file:
    print(os.environ.get("TEXT", "new"), file=file)
file, placed = declared(), os.open("placed", os.O_WRONLY | os.O_CREAT)
halyard.add_file("placed")
print("heading", file=file)
def advance(step):
    print(step, file=file), os.pwrite(placed, b"%x" % step, step)
    if step == 3:
        with declared("snapshot-3") as snapshot:
            print(step, file=snapshot)
loop(saving("first"), advance)
loop(saving("second"), lambda step: (print(step, file=file), reach(step, file)))
"""


class Wrappers(FilesTest):
    def test_a_buffer_and_a_byte_order_mark(self) -> None:
        for opening in "halyard.open_file(name, encoding='utf-16')", "io.TextIOWrapper(halyard.open_file(name, 'wb'), 'utf-16')":
            for heading in "", "heading\n":
                self.program(f"""
                    import io
                    name = str(halyard.rank())
                    file = {opening}
                    {heading!r} and file.write({heading!r})
                    loop(saving(), lambda step: (print(step, file=file), reach(step)))
                    file.close()""")
                self.lines(self.job("8"))
                self.assertEqual((self.folder / "0").read_bytes(), (heading + numbers(12)).encode("utf-16"))

    def test_a_compressor_is_named(self) -> None:
        self.program("""
            import gzip
            with halyard.open_file(str(halyard.rank()), "wb") as packed, gzip.open(packed, "wt") as file:
                loop(saving(), lambda step: (print(step, file=file), reach(step)))""")
        status, _, errors = self.outcome(self.job())
        self.assertEqual((status, errors.count("is written through a compressor")), (0, 1), errors)
        self.assert_in_doubt(self.job("8"), "at rank 0, the file '0' is written through a compressor")

    def test_so_is_a_zip_archive_that_stays_open(self) -> None:
        self.program("""
            import zipfile
            with halyard.open_file(str(halyard.rank()), "wb") as packed, zipfile.ZipFile(packed, "w") as archive:
                loop(saving(), lambda step: (archive.writestr(str(step), "bytes"), reach(step)))""")
        self.assert_in_doubt(self.job("8"), "at rank 0, the file '0' is written through a compressor")

    def test_a_write_that_has_failed_stays_failed(self) -> None:
        self.program("""
            import resource
            file = declared()
            def advance(step):
                print(step, file=file)
                if step == int(os.environ["FULL_AT"]) and WRITES and halyard.incarnation() == 0:
                    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
                    resource.setrlimit(resource.RLIMIT_FSIZE, (0, limits[1]))
                    try:
                        file.write("x" * 100_000)
                    except OSError:
                        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
            loop(saving(), advance)
            file.close()""")
        for step in 7, 11:
            status, _, errors = self.outcome(self.job(FULL_AT=step))
            self.assertEqual((status, "File too large" in errors, self.text()), (0, True, numbers(12)), errors)


class Snapshots(FilesTest):
    PROGRAM = """
        def advance(step):
            for each in range(int(os.environ.get("EACH", 1))):
                with declared(f"{step}-{each}") as file:
                    print(step, file=file)
            MORE
            reach(step)
        loop(saving(interval=2), advance)"""

    def snapshots(self) -> dict[str, str]:
        return {path.name: path.read_text() for path in self.folder.glob("[0-9]*")}

    def test_those_that_steps_remove_come_back_and_go_again_and_free_their_room(self) -> None:
        self.program(self.PROGRAM.replace("MORE", """WRITES and step > 2 and os.remove(f"{step - 3}-0")
            assert not WRITES or halyard.incarnation() or len(os.listdir()) < 16"""))
        self.lines(self.job("29 35", STEPS=40))
        self.assertEqual((self.snapshots(), self.side_files()), ({f"{step}-0": f"{step}\n" for step in range(37, 40)}, []))

    def test_those_that_a_restart_clears_come_back_or_are_named(self) -> None:
        self.program("WRITES and os.system(os.environ['CLEAR'])" + self.PROGRAM.replace("MORE", "").replace("\n        ", "\n"))
        self.lines(self.job("7", CLEAR="rm -f [0-9]*"))
        self.assertEqual(self.snapshots(), {f"{step}-0": f"{step}\n" for step in range(12)})
        self.assert_in_doubt(self.job("7", CLEAR="rm -f [0-9]* .[0-9]*"), "the file '0-0' had bytes at the checkpoint that are no longer there")

    def test_a_save_is_no_larger_for_thousands_and_the_oldest_is_still_checked(self) -> None:
        self.program(self.PROGRAM.replace("MORE", ""))
        self.assert_fails(self.job("11", options="", DIRECTORY="saved", EACH=200), "killed")
        self.assertLess(max(map(len, self.files().values())), 50_000)
        (self.folder / "0-7").write_text("another's")
        self.assert_in_doubt(self.job(DIRECTORY="saved", EACH=200), "the file '0-7' had bytes at the checkpoint")
        self.assertEqual(self.snapshots(), {f"{step}-{each}": f"{step}\n" for step in range(12) for each in range(200)} | {"0-7": "another's"})

    def test_restarts_do_not_pile_up_copies_of_a_report(self) -> None:
        self.program(ONE_LOOP + "WRITES and say(sum(os.path.getsize(name) > 0 for name in os.listdir() if name.endswith('-moved')))")
        self.assertEqual(self.lines(self.job("7 17 27", STEPS=40))[-1], "0")


class Containers(FilesTest):
    def require(self, module: str) -> None:
        if subprocess.run([PYTHON, "-c", f"import {module}"]).returncode:
            self.skipTest(f"this needs {module}")

    NESTED = """
        name = f"{halyard.rank()}.h5"
        def work(first):
            OPEN
            for shot in range(first, 2):
                outer.step(shot)
                loop(saving("inner"), lambda step: (rows.__setitem__(12 * shot + step, step + 1), reach(f"{shot}.{step}")))
            assert "UNCHECKED" in os.environ or list(rows[:]) == list(range(1, 13)) * 2
            CLOSE
        outer = saving("outer", 1)
        outer.run(work)"""

    def nested(self, module: str, opening: str, closing: str = "file.close()") -> None:
        self.require(module)
        self.program(self.NESTED.replace("OPEN", f"import {module}{opening}").replace("CLOSE", closing))

    def test_h5py_in_nested_loops_though_only_a_dataset_is_kept(self) -> None:
        self.nested("h5py", """
            rows = halyard.add_file(h5py.File(name, "a")).require_dataset("rows", 24, float)
            rows[-1] = 0
            rows.file.flush()""", "rows.file.close()")
        self.lines(self.job("0.7 1.7"))

    def test_pytables(self) -> None:
        self.nested("tables", """
            file = halyard.add_file(tables.open_file(name, "a"))
            rows = file.root.rows if "/rows" in file else file.create_array("/", "rows", np.zeros(24))
            file.flush()""")
        self.lines(self.job("0.7 1.7"))

    def test_netcdf(self) -> None:
        self.nested("netCDF4", """
            file = halyard.add_file(netCDF4.Dataset(name, "a"))
            rows = file.variables.get("rows") or file.createVariable("rows", "f8", file.createDimension("row", 24).name)
            rows[-1] = 0
            file.sync()""")
        self.lines(self.job("0.7 1.7"))

    def test_one_that_the_outer_loop_makes_anew_under_the_inner_is_named(self) -> None:
        self.nested("h5py", """
            file = halyard.add_file(h5py.File(name, "r+" if first else "w"))
            rows = file["rows"] if first else file.create_dataset("rows", data=np.zeros(24))
            file.flush()""")
        self.assert_in_doubt(self.job("0.7", UNCHECKED=1), "the file '0.h5' was written anew at the restart")

    def test_hdf5s_lock_keeps_no_successor_out(self) -> None:
        self.require("h5py")
        self.program("""
            import fcntl, h5py
            file = h5py.File(f"{halyard.rank()}.h5", "a")
            file.flush(), halyard.add_file(file)
            fcntl.flock(open(file.filename), fcntl.LOCK_EX | fcntl.LOCK_NB)""")
        self.lines(self.job(options=""))


class OpenBugs(FilesTest):
    """Each is right with no kill, and wrong with status 0 after the one that the argument `dies` asks for."""

    def assert_right_or_named(self, death: str, expected: str) -> None:
        status, _, errors = self.outcome(self.job(death if "dies" in sys.argv else ""))
        self.assertTrue(status == IN_DOUBT or self.text() == expected, f"status {status}, and other bytes: {errors}")

    def test_line_after_the_only_save(self) -> None:
        """It is the writer that dies."""
        step = "step == 3 and (checkpoint.save(4), checkpoint.wait()), print(step, file=file)"
        self.program("WRITES = not WRITES" + textwrap.dedent(Points.BY_HAND).format(step))
        self.assert_right_or_named("3", WHOLE + "end\n")

    def test_line_before_a_save_that_is_not_repeated(self) -> None:
        """Its lines are all alike."""
        self.program(Points.BY_HAND.format("print(0, file=file), step == 4 and not first and (checkpoint.save(4), checkpoint.wait())"))
        self.assert_right_or_named("6", "heading\n" + "0\n" * 12 + "end\n")

    def test_heading_in_a_loop_with_no_step_calls(self) -> None:
        """It differs at each start."""
        self.program(Points.NO_STEP_CALLS.format('print("start", halyard.incarnation(), file=file)', "step"))
        self.assert_right_or_named("6", "start 0\n" + numbers(12))

    def test_another_rank_removes_it_during_a_save(self) -> None:
        self.program("""
            with declared("input") as file:
                print("needed", file=file)
            def work(first):
                text = ""
                for step in range(first, 12):
                    while WRITES and step == 5 and not first and os.path.exists("input"):
                        time.sleep(0.01)
                    checkpoint.step(step)
                    if step == 5 and not WRITES and os.path.exists("input"):
                        text = open("input").read()
                        os.remove("input")
                    checkpoint.wait(), reach(step)
                WRITES or open("report", "w").write(text)
            checkpoint = saving()
            checkpoint.run(work)""")
        self.assert_right_or_named("8", "needed\n")

    def test_added_file_that_steps_append_to(self) -> None:
        self.program("""
            file = halyard.add_file(open("report" if WRITES else os.devnull, "w", opener=lambda name, flags: os.open(name, flags & ~os.O_TRUNC)))
            loop(saving(), lambda step: (file.seek(0, os.SEEK_END), print(step, file=file), reach(step, file)))""")
        self.assert_right_or_named("8", numbers(12))


class AddedDisks(FilesTest):
    PROGRAM = """
        name = os.environ.get("NAME", "report")
        placed = os.open(name, os.O_WRONLY | os.O_CREAT)
        halyard.add_file(name)
        loop(saving(), lambda step: (os.pwrite(placed, b"%x" % step, step), reach(step)))
        halyard.finalize(), os._exit(0)"""

    def test_a_sync_that_has_failed_fails_every_later_save_and_the_job(self) -> None:
        for error, expected in (0, (0, ["1", "2", "3", "4"])), (errno.EIO, (1, ["1"])), (errno.EROFS, (1, ["1"])):
            self.assertEqual(self.outcome(self.start(error, program=test_program("files_failed_sync"), ranks=1))[:2], expected)

    def test_one_that_is_open_for_appending_is_named(self) -> None:
        self.program("""
            file = halyard.add_file(open("report" if WRITES else os.devnull, "a"))
            loop(saving(), lambda step: (print(step, file=file), reach(step, file)))""")
        words = "the file 'report' has the output of the repeated steps twice"
        self.assert_in_doubt(self.job("8"), "at rank 0, " + words)

    def test_a_job_that_has_ended_has_synced_it(self) -> None:
        try:
            disk = Disk(self.folder)
        except SystemExit:
            self.skipTest("this needs loop devices and ext4")
        self.program(self.PROGRAM)
        self.lines(self.job(NAME=disk.path / "report"))
        disk.lose_power()
        disk.restart()
        self.assertEqual((disk.path / "report").read_text(), "0123456789ab")

    def test_a_copy_on_another_machine_will_do_but_not_an_older_file(self) -> None:
        self.program(self.PROGRAM)
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        (self.folder / "report").rename(self.folder / "on the first machine")
        shutil.copytree(self.folder / "saved", self.folder / "saved too")
        for directory, status in ("saved", 0), ("saved too", IN_DOUBT):
            shutil.copy(self.folder / "on the first machine", self.folder / "report")
            if status:
                os.utime(self.folder / "report", (0, 0))
            job = self.start("--uts", "sh", "-c", f"hostname spare && exec {PYTHON} main.py", program="unshare", DIRECTORY=directory)
            self.assertEqual((self.outcome(job)[0], self.text()), (status, "0123456789ab"), job)


class Mounts(FilesTest):
    def test_a_file_that_cannot_be_renamed(self) -> None:
        self.program(ONE_LOOP)
        for name in "report", "outside":
            (self.folder / name).write_text("old\n" * 50)
        subprocess.run(["mount", "--bind", self.folder / "outside", self.folder / "report"], check=True)
        self.addCleanup(subprocess.run, ["umount", "--lazy", self.folder / "report"])
        self.assert_right(self.job("3 8"), WHOLE, "outside")

    def test_a_folder_that_takes_no_new_file(self) -> None:
        self.program(ONE_LOOP)
        (self.folder / "closed").mkdir()
        (self.folder / "closed/report").write_text("old\n" * 50)
        (self.folder / "closed").chmod(0o555)
        self.addCleanup((self.folder / "closed").chmod, 0o755)
        job = self.start("--bounding-set=-dac_override", PYTHON, "main.py", program="setpriv", options="--restarts 2", DEATHS="3 8", NAME="closed/report")
        self.assert_right(job, WHOLE, "closed/report")


if __name__ == "__main__":
    if any(word.startswith(("AddedDisks", "Mounts")) for word in sys.argv):
        enter_private_namespaces()
    unittest.main(argv=[word for word in sys.argv if word != "dies"])
