"""Files that a library keeps for the program. One that steps change is named, unless the program says that each sets its own part."""
import subprocess
import textwrap
import unittest
from collections.abc import Iterator

from harness import Job
from programs import FilesTest
from scripts import PYTHON

TOOLS = """
import contextlib, io, sqlite3, tarfile, zipfile
def table():
    base = sqlite3.connect("report", isolation_level=None)
    base.execute("pragma synchronous = off"), base.executescript(os.environ.get("PRAGMAS", ""))
    base.execute("create table if not exists t (step integer primary key, value)")
    return base
def sql(text, *values):
    with contextlib.closing(table()) as base:
        return base.execute(text, values).fetchall()
def hdf5(change):
    with __import__("h5py").File("report", "a") as file:
        change(file, file.require_dataset("rows", file["rows"].shape if "rows" in file else (0, 3), float, maxshape=(None, 3), chunks=(64, 3)))
def set_row(rows, row, value, least=0):
    rows.resize(max(row + 1, least), 0)
    rows[row] = value
def member(step):
    with zipfile.ZipFile("report", "a") as file:
        file.writestr(str(time.time()), "x")
def entry(step):
    with tarfile.open("report", "a") as file:
        file.addfile(tarfile.TarInfo(str(step)))
"""
TWICE = "the file 'report' (may have rows or members|has the output) of the repeated steps twice|from before the restart twice"
HELD = "the file 'report' may lack output"  # its library may keep it in a buffer
ADD = "halyard.add_file('report')"


class Containers(FilesTest):
    def stepping(self, each_step: str, before: str = "pass", after: str = "pass", set_up: str = "pass") -> None:
        if "hdf5" in each_step and subprocess.run([PYTHON, "-c", "import h5py"], stderr=subprocess.DEVNULL).returncode:
            self.skipTest("this needs h5py")
        (self.folder / "report").unlink(missing_ok=True)
        self.program(TOOLS + textwrap.dedent(f"""
            if WRITES: {set_up}
            def work(first):
                if WRITES: {before}
                for step in range(first, 12):
                    checkpoint.step(step), checkpoint.wait()
                    if WRITES: {each_step}
                    reach(step)
                if WRITES: {after}
            checkpoint = saving()
            checkpoint.run(work)"""))


class RowsAdded(Containers):
    def test_each_is_named(self) -> None:
        for each_step in ["sql('insert into t (value) values (?)', step)", "hdf5(lambda file, rows: set_row(rows, len(rows), step + 1))",
                          "member(step)", "entry(step)"]:
            for death in "3", "8":
                with self.subTest(each_step, death=death):
                    self.stepping(each_step)
                    self.assert_in_doubt(self.job(death), TWICE)

    def test_so_it_is_if_few_steps_add_or_a_child_does(self) -> None:
        for parts in [("step % 4 or sql('insert into t (value) values (?)', step)", "table().close()"), ("os.system('tar rf report main.py')",)]:
            with self.subTest(parts):
                self.stepping(*parts)
                self.assert_in_doubt(self.job("8"), TWICE)

    def test_so_it_is_after_a_rejoin_and_in_a_new_job(self) -> None:
        self.stepping("entry(step)")
        self.assert_in_doubt(self.job("8", REJOIN=1), TWICE)
        self.stepping("entry(step)")
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        self.assert_in_doubt(self.job(DIRECTORY="saved"), TWICE)


class RowsSet(Containers):
    def test_each_is_named_until_it_is_added(self) -> None:
        rows = "say(*sql('select count(*) from t')[0])"
        values = "hdf5(lambda file, rows: say(int(rows[:, 0].sum())))"
        for each_step, before, after, expected in [
                ("sql('insert or replace into t values (?, ?)', step, time.time())", "pass", rows, "12"),
                ("sql('insert or ignore into t values (?, 1)', step)", "pass", rows, "12"),
                ("hdf5(lambda file, rows: set_row(rows, step, step + 1, 12))", "pass", values, "78"),
                ("hdf5(lambda file, rows: (set_row(rows, step, step + 1), file.attrs.create('step', step)))", "pass", values, "78")]:
            with self.subTest(each_step):
                self.stepping(each_step, before, after)
                self.assert_in_doubt(self.job("8"), TWICE + ".*halyard_file_add")
                self.stepping(each_step, before, after, ADD)
                self.assertEqual(self.lines(self.job("3 8 11")), [expected])

    def test_one_that_the_lost_steps_have_not_added_to_is_not(self) -> None:
        self.stepping("step % 4 or entry(step)")
        self.lines(self.job("7 11"))


class KeptOpen(Containers):
    def test_a_mapped_array(self) -> None:
        mapping = "array = np.memmap('report', 'u1', 'r+' if first else 'w+', shape=12)"
        self.stepping("array[step] = 97 + step", f"{mapping}; {ADD}")
        self.assert_right(self.job("3 8 11"), "abcdefghijkl")
        for before in mapping, "array = np.memmap('report', 'u1', 'w+', shape=12)", mapping + "; array[:] = 46":
            self.stepping("array[step] = 97 + step", before)
            self.assert_in_doubt(self.job("8"), "the file 'report'")

    def test_a_database_between_transactions(self) -> None:
        self.stepping("base.execute('insert or replace into t values (?, ?)', (step, time.time()))", f"base = table(); {ADD}",
                      "say(*base.execute('select count(*) from t').fetchone())")
        self.assertEqual(self.lines(self.job("3 8 11")), ["12"])

    def test_one_that_gets_rows_twice_or_holds_them_back_is_named(self) -> None:
        add = "base.execute('insert into t (value) values (?)', (step,))"
        for death, words, *parts in [("8", TWICE, "base = table()"), ("3", TWICE, "base = table()"), ("3", TWICE, "pass", "pass", "base = table()"),
                                     ("8", HELD, "base = table(); base.execute('begin')", "base.commit()")]:
            with self.subTest(parts, death=death):
                self.stepping(add, *parts)
                self.assert_in_doubt(self.job(death), words)

    def test_a_database_that_is_only_read_is_not(self) -> None:
        self.stepping("base.execute('select * from t').fetchall()", set_up="base = table()")
        subprocess.run([PYTHON, "-c", "import os" + TOOLS + "table()"], cwd=self.folder, check=True)
        self.lines(self.job("3 8"))

    def test_one_in_a_program_that_saves_by_hand_is_named(self) -> None:
        self.program(TOOLS + textwrap.dedent("""
            base, checkpoint = WRITES and table(), saving(interval=0)
            first = 0
            with contextlib.suppress(halyard.NoCheckpoint):
                first = checkpoint.restore()
            for step in range(first, 12):
                WRITES and base.execute('insert into t (value) values (?)', (step,)), reach(step)
                if step % 5 == 4:
                    checkpoint.save(step + 1), checkpoint.wait()"""))
        self.assert_in_doubt(self.job("8"), TWICE)

    def test_a_file_that_steps_write_over_or_that_the_work_writes_anew_is_named(self) -> None:
        each_step = "file.seek(0), print('at', step, file=file), file.truncate()"
        anew = "file = open('report', 'w'); file.writelines(f'{0}\\n' for each in range(first))"
        for parts in [(each_step, "file = open('report', 'w')"), (f"step < 4 and ({each_step})", "file = open('report', 'w')"),
                      ("print('at', step, file=file), file.truncate()", "file = open('report', 'w')"),
                      ("print(step, file=file, flush=True)", anew), ("print(step, file=open('report', 'a'))", anew + "; file.close()")]:
            with self.subTest(parts):
                self.stepping(*parts)
                self.assert_in_doubt(self.job("8 11"), "the file 'report' (is shorter|was written anew)")


class WriteAheadLog(Containers):
    ADD = "base.execute('insert into t (value) values (?)', (step,))"
    SET = "base.execute('insert or replace into t values (?, ?)', (step, time.time()))"

    def jobs(self, deaths: str, *parts: str) -> Iterator[Job]:
        """One log is never moved into its database, and the other often."""
        for pages in 1000, 3:
            for each in self.folder.glob("report-*"):
                each.unlink()
            self.stepping(*parts)
            yield self.job(deaths, PRAGMAS=f"pragma journal_mode = wal; pragma wal_autocheckpoint = {pages}")

    def test_rows_that_are_set_are_right_once_the_database_is_added(self) -> None:
        count = "say(*base.execute('select count(*) from t').fetchone())"
        for parts in (f"base = table(); {ADD}", count), ("pass", count, f"base = table(); {ADD}"):
            for job in self.jobs("3 8 11", self.SET, *parts):
                self.assertEqual(self.lines(job), ["12"])

    def test_a_restore_and_a_save_leave_its_lock(self) -> None:
        is_locked = "assert f':{os.stat(\"report\").st_ino} ' in open('/proc/locks').read()"
        for job in self.jobs("8", f"{self.SET}; {is_locked}", "pass", "pass", "base = table()"):
            self.assert_in_doubt(job, HELD)
            self.assertNotIn("AssertionError", self.outcome(job)[2])

    def test_rows_that_are_added_are_named(self) -> None:
        for death in "3", "8":
            for parts in ("base = table()",), ("pass", "pass", "base = table()"):
                for job in self.jobs(death, self.ADD, *parts):
                    self.assert_in_doubt(job, "at rank 0, the file 'report(-wal)?' ")

    def test_so_is_an_open_transaction(self) -> None:
        for job in self.jobs("8", self.SET, "base = table(); base.execute('begin')", "base.commit()"):
            self.assert_in_doubt(job, HELD)

    def test_so_is_one_that_the_set_up_clears(self) -> None:
        for clear in "held = table(); held.execute('delete from t')", "os.system('rm -f report*')":
            for job in self.jobs("8", self.SET, "base = table()", "pass", clear):
                self.assert_in_doubt(job, HELD)


if __name__ == "__main__":
    unittest.main()
