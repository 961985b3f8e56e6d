"""A file that is not declared is right after a restart, or the job names it and ends with a status of its own."""
import os
import shutil
import subprocess
import sys
import textwrap
import unittest

from faults.disk import Disk
from harness import enter_private_namespaces
from programs import IN_DOUBT, FilesTest, numbers
from scripts import PYTHON

IN_PLACE = "may have rows or members of the repeated steps twice, or lack some, since it is changed in place"


class Undeclared(FilesTest):
    def writing(self, opening: str, each_step: str = "print(step, file=file)", set_up: str = "") -> None:
        self.program(f"""
            name = "report" if WRITES else os.devnull
            {set_up}
            def work(first):
                file = {opening}
                for step in range(first, 12):
                    checkpoint.step(step), checkpoint.wait()
                    {each_step}
                    reach(step, hasattr(file, "flush") and file)
                say("done from", first)
            checkpoint = saving()
            checkpoint.run(work)""")
        (self.folder / "report").write_text("")


class InDoubt(Undeclared):
    def test_each_way_to_spoil_it(self) -> None:
        for words, *parts in [
                ("is shorter", "early", "print(step, file=file)", "early = open(name, 'w')"),
                ("is shorter", "open(name, 'w')"),
                ("has the output of the repeated steps twice", "open(name, 'a' if first else 'w')"),
                (IN_PLACE, "open(name, 'r+'); file.seek(0, 2)", "print(time.time(), file=file)"),
                (IN_PLACE, "open(name, 'r+')", "file.seek(0, 2), print(step, file=file)"),
                (IN_PLACE, "open(name, 'r+')"),
                ("was written anew", "early", "file.seek(step), file.write('x')", "early = open(name, 'w'); early.write('.' * 12); early.flush()"),
                ("was written anew", "open(name, 'w'); file.write('.' * 12)", "file.seek(step), file.write('x')"),
                ("was written anew", "open(name, 'r+'); file.write('.' * 12)", "file.seek(step), file.write('x')"),
                ("may lack output", "os.open(name, os.O_WRONLY)", "os.pwrite(file, b'x', step)"),
                ("may lack output", "__import__('gzip').open(name, 'at')")]:
            with self.subTest(parts):
                self.writing(*parts)
                self.assertEqual(self.assert_in_doubt(self.job("8"), f"at rank 0, the file 'report' {words}"), ["done from 5"])

    def test_one_that_is_appended_to_and_that_no_save_has_seen(self) -> None:
        late = "step == 11 and (file := open(name, 'a')) and print(step, file=globals().setdefault('kept', file))"
        for death, *parts in ("3", "open(name, 'a')"), ("11", "None", late):
            with self.subTest(death):
                self.writing(*parts)
                self.assert_in_doubt(self.job(death), "the file 'report' may have output from before the restart twice")

    def test_so_it_is_if_its_writer_rejoins_or_a_new_job_resumes(self) -> None:
        self.writing("open(name, 'a')")
        (self.folder / "report").unlink()
        self.assert_in_doubt(self.job("3", REJOIN=1), "the file 'report' may have output from before the restart twice")
        self.writing("None", "step == 11 and (file := open(name, 'a')) and print(step, file=globals().setdefault('kept', file))")
        self.assert_fails(self.job("11", options="", DIRECTORY="saved"), "killed")
        self.assert_in_doubt(self.job(DIRECTORY="saved"), "the file 'report' may have output from before the restart twice")

    def test_a_pipe_from_popen_once_it_has_been_written(self) -> None:
        set_up = "import ctypes; c = ctypes.CDLL(None); c.popen.restype = ctypes.c_void_p"
        opening = "ctypes.c_void_p(c.popen(b'cat >' + name.encode(), b'w'))"
        self.writing(opening, "c.fputs(b'x', file)", set_up)
        self.assert_in_doubt(self.job("8"), "a pipe from popen may be lost")
        self.lines(self.job("8", HALYARD_IGNORE_FILES="/dev/popen,report"))
        self.writing(opening, "step == 11 and c.fputs(b'x', file)", set_up)
        self.lines(self.job("8"))

    def test_later_checkpoints_remember_it_until_it_is_said_not_to_matter(self) -> None:
        self.writing("open(name, 'a')")
        self.assert_in_doubt(self.job("8", DIRECTORY="saved"), "twice")
        self.writing("open(os.devnull, 'w')")
        self.assert_in_doubt(self.job(DIRECTORY="saved"), "the file 'report' has the output of the repeated steps twice")
        self.lines(self.job(DIRECTORY="saved", HALYARD_IGNORE_FILES="report"))

    def test_with_no_launcher_the_process_gives_the_status(self) -> None:
        self.writing("open(name, 'a')")
        for deaths, status in ("8", -9), ("", IN_DOUBT):
            ended = subprocess.run([PYTHON, "main.py"], cwd=self.folder, env=os.environ | {"DIRECTORY": "saved", "DEATHS": deaths}, timeout=120)
            self.assertEqual(ended.returncode, status)

    def test_a_task_is_done_all_the_same(self) -> None:
        self.writing("open(name, 'a')")
        options = "--tasks 1 --ranks-per-task 2 --restarts 1 --checkpoint-dir disk"
        self.assertRegex(self.assert_in_doubt(self.job("8", options=options), "twice")[0], "done from 5")
        self.assertEqual(self.outcome(self.job(options=options))[1], [])


class NotInDoubt(Undeclared):
    def test_each_step_writes_at_its_own_place_once_the_program_says_so(self) -> None:
        for each_step, expected in ("file.write(f'{step:x}')", "0123456789ab"), ("file.write('x')", "x" * 12):
            self.writing("open(name, 'r+')", f"file.seek(step), {each_step}")
            self.assert_in_doubt(self.job("8 11"), f"the file 'report' {IN_PLACE}.*halyard_file_add")
            self.writing("halyard.add_file(open(name, 'r+'))", f"file.seek(step), {each_step}")
            self.assert_right(self.job("8 11"), expected)

    def test_so_it_is_if_the_program_cuts_the_file_back_itself(self) -> None:
        self.writing("open(name, 'a'); WRITES and file.truncate(2 * first)")
        self.assert_in_doubt(self.job("3 8"), "the file 'report'")
        self.writing("halyard.add_file(open(name, 'a')); WRITES and first and file.truncate(2 * first)",
                     set_up="WRITES and halyard.incarnation() == 0 and open(name, 'w')")
        self.assert_right(self.job("7 8"), numbers(12))

    def test_an_added_one_may_be_cut_back_to_nothing(self) -> None:
        self.writing("halyard.add_file(open(name, 'a')); WRITES and file.truncate(2 * first)")
        self.assert_right(self.job("3 8"), numbers(12))

    def test_one_that_is_appended_to_was_made_after_the_restart(self) -> None:
        self.writing("None", "step == 11 and print(step, file=globals().setdefault('kept', open(name, 'a')))")
        (self.folder / "report").unlink()
        self.assert_right(self.job("8"), "11\n")

    def test_the_ranks_were_stopped_at_the_save(self) -> None:
        self.writing("open(name, 'a')", "reach(f'before-{step}'), print(step, file=file)")
        self.assert_right(self.job("before-5"), numbers(12))

    def test_a_log_and_a_file_that_the_work_says_does_not_matter(self) -> None:
        self.writing("open(name, 'a'); halyard.ignore_files('report')", "print(step, file=file), logging.error(step)",
                     "import logging; logging.basicConfig(filename='log')")
        self.lines(self.job("8"))
        self.assertEqual(self.text("log").count(":7\n"), 4)

    def test_an_input_that_is_open_for_appending_draws_no_warning(self) -> None:
        for each_step, is_warned_of in ("pass", False), ("print(step, file=file)", True):
            self.writing("open(name, 'a+')", each_step)
            (self.folder / "report").write_text("input")
            status, _, errors = self.outcome(self.job())
            self.assertEqual((status, "a restart could repeat" in errors), (0, is_warned_of), errors)

    def test_children_are_left_alone_if_no_file_matters(self) -> None:
        self.writing("None", "os.system('echo $LD_PRELOAD >' + name)")
        for pattern, is_preloaded in ("*.log", True), ("*", False):
            self.lines(self.job(HALYARD_IGNORE_FILES=pattern))
            self.assertEqual("libhalyard-watch" in self.text(), is_preloaded)

    def test_an_inherited_descriptor(self) -> None:
        self.writing("open(7, 'a')")
        self.lines(self.start("-c", f"exec {PYTHON} main.py 7>>report 2>>errors", program="sh", options="--restarts 1", DEATHS=8))
        self.assertEqual(self.text().count("7\n"), 4)

    def test_a_save_leaves_the_programs_lock(self) -> None:
        self.writing("open(name, 'w'); WRITES and fcntl.lockf(file, fcntl.LOCK_EX)",
                     "print(step, file=file); assert not WRITES or f' {os.getpid()} ' in open('/proc/locks').read()", "import fcntl")
        self.lines(self.job())


class OpenedBySteps(Undeclared):
    """No save finds these files open."""

    def stepping(self, each_step: str, set_up: str = "pass") -> None:
        self.writing("None", f"if WRITES: {each_step}", textwrap.indent(textwrap.dedent(f"""
            import pathlib, subprocess
            def put(text, mode, at=None):
                with open(name, mode) as file:
                    at is None or file.seek(at)
                    file.write(text)
            if WRITES: {set_up}"""), " " * 12))

    def test_one_that_is_appended_to_is_named(self) -> None:
        for each_step in ["put(f'{time.time()}\\n', 'a')", "put(f'{step}\\n', 'r+', os.path.getsize(name))", "os.system(f'echo {step} >>report')",
                          "subprocess.run(['tee', '-a', name], input=b'%d\\n' % step, stdout=subprocess.DEVNULL, env=dict(PATH=os.defpath))",
                          "os.waitpid(os.posix_spawn('/bin/sh', ['sh', '-c', f'echo {step} >>report'], {}), 0)"]:
            for death, words in ("3", "may have output from before the restart twice"), ("8", "has the output of the repeated steps twice"):
                with self.subTest(each_step, death=death):
                    self.stepping(each_step)
                    self.assert_in_doubt(self.job(death), f"the file 'report' {words}")

    def test_so_it_is_if_it_is_opened_inside_anothers_write(self) -> None:
        """A write dates the file before it lengthens it."""
        self.stepping("put('', 'a'), os.utime(name, ns=(0, os.stat(name).st_mtime_ns + 1)), put('', 'a'), put(f'{step}\\n', 'a')")
        self.assert_in_doubt(self.job("8"), "the file 'report' .* twice")

    def test_so_it_is_after_a_rejoin_and_in_a_new_job(self) -> None:
        self.stepping("put(f'{step}\\n', 'a')")
        self.assert_in_doubt(self.job("8", REJOIN=1), "the file 'report' has the output of the repeated steps twice")
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        self.assert_in_doubt(self.job(DIRECTORY="saved"), "the file 'report' has the output of the repeated steps twice")

    def test_so_it_is_with_a_path_of_any_length(self) -> None:
        for bytes_ in 255, 256, 257, 3000:
            with self.subTest(bytes_):
                rest = bytes_ - len(f"{self.folder}/")
                name = ("d" * 199 + "/") * ((rest - 1) // 200) + "f" * ((rest - 1) % 200 + 1)
                (self.folder / name).parent.mkdir(parents=True, exist_ok=True)
                self.stepping(f"os.system('echo >>{name}')")
                self.assert_in_doubt(self.job("8"), f"the file '{name}' has the output of the repeated steps twice")

    def test_one_that_the_restart_empties_is_named(self) -> None:
        for words, *parts in [("is shorter", "step == 2 and put('x', 'a')", "put('heading', 'w')"),
                              ("was written anew", "put('x', 'a' if globals().setdefault('begun', step) < step else 'w')"),
                              ("was written anew", "put('x', 'r+', step)", "put('.' * 12, 'w')"),
                              (IN_PLACE, "put('x', 'r+', step)", "put('.' * 12, 'r+')")]:
            with self.subTest(parts):
                self.stepping(*parts)
                self.assert_in_doubt(self.job("8"), f"the file 'report' {words}")

    def test_so_is_a_snapshot_that_it_removes(self) -> None:
        snapshot = "pathlib.Path('new').write_text('x'), os.rename('new', f'snapshot-{step}')"
        for set_up in "[each.unlink() for each in pathlib.Path().glob('snapshot-*')]", "os.system('rm -f snapshot-*')":
            with self.subTest(set_up):
                self.stepping(snapshot, set_up)
                self.assert_in_doubt(self.job("8 11"), "the file 'snapshot-0' was written by a saved step, and the restart has emptied or removed it")
        self.stepping(snapshot + ", pathlib.Path(f'snapshot-{step - 2}').unlink(missing_ok=True)")
        self.lines(self.job("8 11"))

    def test_one_that_a_child_keeps_open_is_named(self) -> None:
        self.stepping("child.stdin.write(b'x')", "child = subprocess.Popen('gzip >report', shell=True, stdin=subprocess.PIPE)\n"
                      "            while WRITES and not os.path.exists('report'): time.sleep(0.01)")
        (self.folder / "report").unlink()
        self.assert_in_doubt(self.job("8"), "the file 'report' (may lack output|is shorter)")

    def test_so_is_one_that_a_worker_from_the_set_up_appends_to(self) -> None:
        self.stepping("pool.apply(put, (f'{step}\\n', 'a'))", "pool = __import__('multiprocessing').get_context('fork').Pool(1)")
        self.assert_in_doubt(self.job("8"), "the file 'report' has the output of the repeated steps twice")

    def test_a_line_that_follows_the_steps_is_named_only_if_it_is_there_twice(self) -> None:
        self.program("""
            checkpoint = saving()
            loop(checkpoint, reach)
            if WRITES:
                with open("report", "a") as file:
                    print("the result", file=file)
            reach("end")""")
        for deaths in "", "8":
            self.lines(self.job(deaths))
        self.assertEqual(self.text(), "the result\n" * 2)
        self.assert_in_doubt(self.job("end"), "the file 'report' may have output from before the restart twice")

    def test_those_that_are_made_whole_are_not(self) -> None:
        for expected, *parts in [("." * 11, "put('.' * step, 'w')"), ("11\n", "os.system(f'echo {step} >report')"),
                                 ("head 11", "put('head ', 'w'), put(str(step), 'a')", "put('none yet', 'w')"),
                                 ("settings", "open(name, 'r+').read()", "put('settings', 'w')")]:
            with self.subTest(parts):
                self.stepping(*parts)
                self.assert_right(self.job("3 8 11"), expected)

    def test_those_that_are_changed_in_place_are_named_until_they_are_added(self) -> None:
        for each_step in "put('x', 'r+', step)", "step or put('.' * 12, 'w'), put('x', 'r+', step)", "os.truncate(name, step), put('x', 'a')":
            with self.subTest(each_step):
                self.stepping(each_step)
                self.assert_in_doubt(self.job("3 8 11"), "the file 'report'")
                self.stepping(each_step, "halyard.add_file(name)")
                self.assert_right(self.job("3 8 11"), "x" * 12)


class ClearedByAnother(FilesTest):
    """Rank 1 writes the snapshots."""
    LOST = "at rank 1, the file 'out/0/u' was written by a saved step, and the restart has emptied or removed it"
    NEW_FOLDER = "shutil.rmtree('out', ignore_errors=True), os.mkdir('out')"

    def snapshots(self, set_up: str = "pass", before: str = "pass", after: str = "pass", writer: str = "1", name: str = "{step}/u") -> None:
        shutil.rmtree(self.folder / "out", ignore_errors=True)
        self.program(f"""
            import pathlib, shutil
            if WRITES: {set_up}
            def advance(step):
                if halyard.rank() == {writer}:
                    {before}
                    path = pathlib.Path(f"out/{name}")
                    path.parent.mkdir(parents=True, exist_ok=True), path.write_text("x")
                    {after}
                reach(step)
            loop(saving(), advance)""")

    def test_another_ranks_set_up(self) -> None:
        for set_up in self.NEW_FOLDER, "[each.unlink() for each in pathlib.Path().glob('out/*/u')]", "os.system('rm -f out/*/u')":
            with self.subTest(set_up):
                self.snapshots(set_up)
                self.assert_in_doubt(self.job("8 11"), self.LOST)

    def test_that_of_a_new_job(self) -> None:
        self.snapshots(self.NEW_FOLDER)
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        self.assert_in_doubt(self.job(DIRECTORY="saved"), self.LOST)

    def test_a_wrapper_that_makes_the_folder_anew(self) -> None:
        if subprocess.check_output(["stat", "--printf=%W", self.folder]) == b"0":
            self.skipTest("this file system does not say when a folder was made")
        for clear in "rm -rf out", "mv out old-$$":
            with self.subTest(clear):
                self.snapshots()
                script = f"if [ $HALYARD_RANK = 0 ]; then {clear}; mkdir out; fi; exec {PYTHON} main.py"
                self.assert_in_doubt(self.start("-c", script, program="sh", options="--restarts 2", DEATHS="8 11"), self.LOST)

    def test_a_wrapper_that_keeps_the_folder(self) -> None:
        for clear, name in ("rm -f out/*/u", "{step}/u"), ("rm -rf out/*", "{step}/u"), ("rm -f out/0/u*", "0/u{step}"):
            with self.subTest(clear):
                self.snapshots(name=name)
                script = f"if [ $HALYARD_RANK = 0 ]; then {clear}; fi; exec {PYTHON} main.py"
                job = self.start("-c", script, program="sh", options="--restarts 2", DEATHS="8 11")
                self.assert_in_doubt(job, "the file 'out/[0-9]/u[0-9]?' was written by a saved step")

    def test_another_process_may_keep_taking_them_away(self) -> None:
        self.snapshots(after="say('written'), hold(f'moved-{halyard.incarnation()}-{step}')", writer="0")
        job = self.job("8 11")
        steps = [(life, step) for life, steps in enumerate((range(9), range(5, 12), range(10, 12))) for step in steps]
        for count, (life, step) in enumerate(steps, 1):
            job.await_matches("written", count)
            (self.folder / f"out/{step - 3}/u").unlink(missing_ok=True)
            (self.folder / f"moved-{life}-{step}").touch()
        self.lines(job)

    def test_or_take_several_folders_at_once(self) -> None:
        self.snapshots(after="step == 7 and halyard.incarnation() == 0 and hold('moved')", writer="0")
        job = self.job("11")
        job.await_matches("holding", 1)
        for step in range(4):
            shutil.rmtree(self.folder / f"out/{step}")
        (self.folder / "moved").touch()
        self.lines(job)

    def test_a_wrapper_that_clears_them_while_steps_remove_other_files(self) -> None:
        self.snapshots(after="open(f'dump-{step}', 'w').close(), pathlib.Path(f'dump-{step - 1}').unlink(missing_ok=True)")
        script = f"if [ $HALYARD_RANK = 0 ]; then rm -rf out; fi; exec {PYTHON} main.py"
        self.assert_in_doubt(self.start("-c", script, program="sh", options="--restarts 2", DEATHS="8 11"), self.LOST)

    def test_steps_may_remove_their_own(self) -> None:
        self.snapshots("open('settings', 'w').close()", after="shutil.rmtree(f'out/{step - 2}', ignore_errors=True)")
        self.lines(self.job("8 11"))
        for deaths in "8", "8 11":
            self.snapshots(before=f"step in (0, 7) and ({self.NEW_FOLDER})")
            self.lines(self.job(deaths))

    def test_another_rank_may_write_it_again(self) -> None:
        self.snapshots(self.NEW_FOLDER, writer="int(step < 5)", name="latest")
        self.lines(self.job("8"))

    def test_the_user_may_take_them_away_between_jobs(self) -> None:
        self.snapshots()
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        (self.folder / "out").rename(self.folder / "kept")
        (self.folder / "out").mkdir()
        status, _, errors = self.outcome(self.job(DIRECTORY="saved"))
        self.assertEqual((status, "wrote 5 files that this one has not found, such as 'out/0/u'" in errors), (0, True), errors)
        self.snapshots()
        shutil.rmtree(self.folder / "saved")
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        shutil.rmtree(self.folder / "out")
        self.lines(self.job("11", DIRECTORY="saved"))

    def test_even_if_the_next_job_restarts_before_it_has_saved(self) -> None:
        self.snapshots()
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        (self.folder / "out").rename(self.folder / "kept")
        (self.folder / "out").mkdir()
        self.lines(self.job("7", DIRECTORY="saved"))


class PowerCut(FilesTest):
    def test_loses_no_output_of_a_saved_step(self) -> None:
        try:
            disk = Disk(self.folder)
        except SystemExit:
            self.skipTest("this needs loop devices and ext4")
        self.write(f"""
            halyard.init(resilient=True)
            samples = open("{disk.path}/samples", "r+b", 0)
            os.fsync(samples)
            def advance(step):
                samples.seek(step)
                samples.write(b"x")
            loop(halyard.Checkpoint(dict(u=np.ones(1)), directory="{disk.path}/saved", interval_steps=5), advance)""")
        (disk.path / "samples").write_text("." * 12)
        self.lines(self.start(ranks=1, STEPS=7))
        disk.lose_power()
        disk.restart()
        self.assertEqual(self.assert_in_doubt(self.start(ranks=1), IN_PLACE), ["from 5"])
        self.assertEqual((disk.path / "samples").read_text(), "x" * 12)


class AtTheExit(FilesTest):
    def test_an_array_of_the_programs_class_keeps_no_file_from_being_closed(self) -> None:
        self.write("""
            import gzip
            class Wave(np.ndarray):
                def energy(self):
                    return self.sum()
            halyard.init()
            u = np.ones(3).view(Wave)
            plain, u.own, packed = open("plain", "w"), open("own", "w"), gzip.open("packed.gz", "wt")
            checkpoint = halyard.Checkpoint({"u": u}, interval_steps=100)
            loop(checkpoint, lambda step: [print(step, file=file) for file in (plain, u.own, packed)])""")
        self.lines(self.start(ranks=1))
        self.assertEqual([self.text("plain"), self.text("own"), subprocess.check_output(["zcat", self.folder / "packed.gz"], text=True)],
                         [numbers(12)] * 3)


if __name__ == "__main__":
    if any(word.startswith("PowerCut") for word in sys.argv):
        enter_private_namespaces()
    unittest.main()
