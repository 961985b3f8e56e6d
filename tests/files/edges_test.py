"""The other ways in which a program may read, move or write an undeclared file. The scripts of tests/open have one of each."""
import contextlib
import os
import shutil
import sqlite3
import subprocess
import tempfile
import unittest
from pathlib import Path

from programs import FilesTest
from scripts import PYTHON


class Edges(FilesTest):
    def stepping(self, each_step: str, set_up: str = "pass", after: str = "pass") -> None:
        """Rank 0 runs those, in an empty folder."""
        for each in self.folder.iterdir():
            shutil.rmtree(each) if each.is_dir() else each.unlink()
        self.program(f"""
            import contextlib, ctypes, pathlib, shutil, sqlite3, subprocess, tempfile
            def put(name, text="x"):
                pathlib.Path(name).parent.mkdir(parents=True, exist_ok=True), pathlib.Path(name).write_text(text)
            def take(name):
                with contextlib.suppress(FileExistsError):
                    return os.open(name, os.O_WRONLY | os.O_CREAT | os.O_EXCL)
            if WRITES: {set_up}
            def advance(step):
                if WRITES: {each_step}
                reach(step)
            loop(saving(), advance), reach("end")
            if WRITES: {after}""")

    def compile(self, text: str, *options: str) -> None:
        subprocess.run([os.environ["CC"], "-xc", "-", "-fPIC", *options], input=text, text=True, cwd=self.folder, check=True)

    def assert_quiet(self, deaths: str) -> None:
        status, _, errors = self.outcome(self.job(deaths))
        self.assertEqual((status, "the file" in errors), (0, False), errors)


class Descriptors(Edges):
    def test_a_total_is_named_however_it_is_read(self) -> None:
        for read in ("os.preadv(file, [bytearray(9)], 0)", "os.read(os.dup(file), 9)", "os.read(os.dup2(file, 99), 9)",
                     "os.sendfile(os.pipe()[1], file, 0, 9)", "os.splice(file, os.pipe()[1], 9, 0)",
                     "subprocess.run(['bash', '-c', f'read <&{file}'], pass_fds=[file])"):
            with self.subTest(read):
                self.stepping(f"file = os.open('total', os.O_RDWR | os.O_CREAT); {read}; os.pwrite(file, b'%02d' % step, 0), os.close(file)",
                              "held = [open(os.devnull) for _ in range(20)]")
                self.assert_in_doubt(self.job("8"), "the file 'total'")


class Moves(Edges):
    def test_folders_that_all_ranks_fill_and_one_renames_are_safe(self) -> None:
        self.program("""
            import shutil
            def advance(step):
                os.makedirs("partial/deep", exist_ok=True), open(f"partial/deep/{halyard.rank()}", "w").close(), halyard.world.barrier()
                WRITES and (shutil.rmtree(f"out-{step}", True), os.rename("partial", f"out-{step}")), reach(step)
            loop(saving(), advance)
            [open(f"out-{step}/deep/0").read() for step in range(12)], halyard.world.barrier()
            WRITES and [shutil.rmtree(f"out-{step}") for step in range(12)]""")
        self.assert_quiet("3 8 11")

    def test_a_loss_is_named_however_the_snapshots_got_their_names(self) -> None:
        for publish in "os.link('new', f'out/{step}'), os.remove('new')", "os.system(f'mkdir d && mv new d && mv d out/{step}')":
            with self.subTest(publish):
                self.stepping(f"put('new'), {publish}", "shutil.rmtree('out', True), os.mkdir('out')")
                self.assert_in_doubt(self.job("8"), "the file 'out/0(/new)?' was written by a saved step")

    def test_two_names_that_steps_exchange_are_named(self) -> None:
        self.stepping("step or (put('a', 'a'), put('b', 'b')); assert ctypes.CDLL('./swap.so').swap() == 0")
        self.compile('#define _GNU_SOURCE\n#include <stdio.h>\nint swap(void) { return renameat2(-100, "a", -100, "b", RENAME_EXCHANGE); }',
                     "-shared", "-o", "swap.so")
        self.assert_in_doubt(self.job("7"), "the file 'a'")

    def test_a_snapshot_that_the_set_up_empties_through_a_link_is_named(self) -> None:
        self.stepping("os.remove('now'), put('now'), os.system(f'ln -f now u-{step}')", "put('now', '')")
        self.assert_in_doubt(self.job("5"), "the file 'now' has been written while it had another name")

    def test_a_link_to_the_latest_snapshot_is_safe(self) -> None:
        self.stepping("put(f'u-{step}'), os.system(f'ln -f u-{step} latest')", after="[os.remove(f'u-{step}') for step in range(11) if open(f'u-{step}')]")
        self.assert_quiet("0 5 11")

    def test_steps_that_take_the_first_free_name_are_named(self) -> None:
        self.stepping("print(step, file=open(next(filter(None, (take(f'u-{each}') for each in range(99)))), 'w'))")
        self.assert_in_doubt(self.job("8"), "the file 'u-5'")

    def test_one_that_the_set_up_makes_unless_it_is_there_is_safe_once_it_is_saved(self) -> None:
        self.stepping("pass", "(file := take('settings')) and print('x', file=open(file, 'w'))")
        self.assert_quiet("8 11")


class BetweenJobs(Edges):
    def setUp(self) -> None:
        super().setUp()
        self.stepping("put(f'u-{step}')", after="[open(f'u-{step}').read() for step in range(12)]")
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")

    def test_a_saved_snapshot_that_something_has_replaced_is_named(self) -> None:
        (self.folder / "new").write_text("y")
        (self.folder / "new").rename(self.folder / "u-2")
        self.assert_in_doubt(self.job("11", DIRECTORY="saved"), "the file 'u-2' was written by a saved step, and something else")

    def test_the_jobs_folder_may_be_copied_with_no_dates(self) -> None:
        copy = Path(self.enterContext(tempfile.TemporaryDirectory())) / "copy"
        self.folder = shutil.copytree(self.folder, copy, copy_function=shutil.copy)
        self.lines(self.job("11", DIRECTORY="saved"))


class PrivateNames(Edges):
    def test_one_that_becomes_the_result_is_named(self) -> None:
        report = "file = open(name, 'w')"
        for set_up, each_step, after in [
                (f"name = f'report.{{os.getpid()}}'; {report}", "print(step, file=file)", "file.close(), os.rename(name, 'result')"),
                (f"name = tempfile.mkstemp(dir='.')[1]; {report}", "print(step, file=file)", "file.close(), os.link(name, 'result')"),
                (f"name = tempfile.mkstemp(dir='/dev/shm')[1]; {report}; __import__('atexit').register(os.system, 'rm -f ' + name)",
                 "print(step, file=file), step == 8 and halyard.incarnation() == 0 and os.remove(name)", "file.close(), shutil.move(name, 'result')"),
                ("name = tempfile.mkdtemp(dir='.')", "step < 5 and put(f'{name}/{step}')", "os.rename(name, 'result')")]:
            with self.subTest(set_up):
                self.stepping(each_step, set_up, after)
                self.assert_in_doubt(self.job("8"), "the file 'result' was written under a temporary name")

    def test_one_that_each_step_publishes_is_safe_beside_scratch(self) -> None:
        self.stepping("scratch.write(b'x'); file, name = tempfile.mkstemp(dir='.'); os.close(file), os.rename(name, f'u-{step}')",
                      "scratch = tempfile.NamedTemporaryFile(dir='.')")
        self.assert_quiet("8 11")


class FullTable(Edges):
    MANY = "step or [open(f'u-{each}', 'w').close() for each in range(8200)]; "

    def test_a_later_file_that_the_set_up_removes_is_named(self) -> None:
        self.stepping(self.MANY + "put(f'u-9{step:03}')", "pathlib.Path('u-9003').unlink(missing_ok=True)")
        self.assert_in_doubt(self.job("8"), "the file 'u-9003' was written by a saved step")

    def test_so_are_later_files_that_a_wrapper_clears(self) -> None:
        self.stepping(self.MANY + "put(f'out/{step}')")
        job = self.start("-c", f"[ $HALYARD_RANK = 0 ] && rm -rf out; exec {PYTHON} main.py", program="sh", options="--restarts 1", DEATHS="8")
        self.assert_in_doubt(job, "the file 'out/0' was written by a saved step")

    def test_all_may_be_read_and_removed_at_the_end(self) -> None:
        self.stepping(self.MANY + "put(f'u-9{step:03}')", "put('settings')", "[(each.read_text(), each.unlink()) for each in pathlib.Path().glob('u-9???')]")
        self.assert_quiet("8 11")


class Databases(Edges):
    def test_one_with_a_log_may_be_open_for_writing_if_steps_only_read_it(self) -> None:
        self.stepping("base.execute('select * from t').fetchall()", "base = sqlite3.connect('input')", "base.close()")
        with contextlib.closing(sqlite3.connect(self.folder / "input")) as base:
            base.executescript("pragma journal_mode = wal; create table t (a)")
        self.assert_quiet("8 11")

    def test_scratch_is_safe_if_it_is_removed_first_as_the_warning_says(self) -> None:
        use = "base = sqlite3.connect('scratch'); base.execute('create table t (a)'), base.close(), os.remove('scratch')"
        self.stepping(use)
        self.assertRegex(self.outcome(self.job())[2], "warning: .*'scratch'.*remove it before you open it")
        self.stepping("pathlib.Path('scratch').unlink(missing_ok=True); " + use)
        self.assert_quiet("3 8")

    def test_an_older_one_that_a_lost_step_has_used_up_is_named(self) -> None:
        self.stepping("step or (base := sqlite3.connect('queue'), base.execute('create table if not exists t (a)'), "
                      "say(*base.execute('select a from t')), base.execute('delete from t'), base.commit(), base.close(), os.remove('queue'))")
        with contextlib.closing(sqlite3.connect(self.folder / "queue")) as base:
            base.executescript("create table t (a); insert into t values (1)")
        self.assert_in_doubt(self.job("3"), "the file 'queue' is read before it is written")

    def test_two_ranks_take_turns_with_one_that_has_a_log(self) -> None:
        """Rank 0 keeps it open and sets a row at each step. Rank 1 now and then opens it, and sets a row of another table."""
        self.program("""
            import contextlib, sqlite3
            if WRITES:
                base = sqlite3.connect("results.db", isolation_level=None)
                base.execute("pragma journal_mode = wal")
                for table in "steps", "checks":
                    base.execute(f"create table if not exists {table} (step integer primary key, total)")
            halyard.world.barrier()
            "ADDS" in os.environ and halyard.add_file("results.db")
            def advance(step):
                WRITES and base.execute("insert or replace into steps values (?, ?)", (step, step * step))
                halyard.world.barrier()
                if not WRITES and step % 3 == 2:
                    with contextlib.closing(sqlite3.connect("results.db")) as own, own:
                        own.execute("insert or replace into checks values (?, ?)", (step, step * step))
                reach(step)
            loop(saving(), advance)
            WRITES and base.close()""")
        for variables, expected in ({"ADDS": 1}, 0), ({}, 65):
            status, _, errors = self.outcome(self.job("8", **variables))
            self.assertEqual((status, "the file" in errors), (expected, expected != 0), errors)
            with contextlib.closing(sqlite3.connect(self.folder / "results.db")) as base:
                rows = [base.execute(f"select * from {table}").fetchall() for table in ("steps", "checks")]
            self.assertEqual(rows, [[(step, step * step) for step in steps] for steps in (range(12), range(2, 12, 3))])
            (self.folder / "results.db").unlink()


class Starts(Edges):
    CHILD = """#include <stdio.h>
        #include <stdlib.h>
        int main(int count, char** words) { return fprintf(fopen("report", "w"), "%d %s %s", count, words[1], getenv("FROM")) < 0; }"""
    STARTER = """#define _GNU_SOURCE
        #include <sys/wait.h>
        #include <fcntl.h>
        #include <unistd.h>
        void start(void) {
          char *path = "./child", *words[] = {"child", "word", NULL}, *given[] = {"FROM=given", NULL};
          const pid_t child = fork();
          if (child == 0) _exit(%s);
          waitpid(child, NULL, 0);
        }"""

    def test_each_call_starts_its_program_which_is_named_if_it_is_static(self) -> None:
        for call in ('execlp(path, "child", "word", NULL)', 'execle(path, "child", "word", NULL, given)', "execvpe(path, words, given)",
                     "fexecve(open(path, O_RDONLY), words, given)"):
            for linking, expected in ("-static", 65), ("-pie", 0):
                with self.subTest(call, linking=linking):
                    self.stepping("ctypes.CDLL('./starter.so').start()")
                    self.compile(self.CHILD, linking, "-o", "child")
                    self.compile(self.STARTER % call, "-shared", "-o", "starter.so")
                    status, _, errors = self.outcome(self.job("8", FROM="own"))
                    self.assertEqual((status, "child' is a program" in errors), (expected, expected != 0), errors)
                    self.assertEqual(self.text(), "2 word " + ("given" if "given" in call else "own"))


if __name__ == "__main__":
    unittest.main()
