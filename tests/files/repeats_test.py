"""Files that only their bytes give away, once a step has been repeated."""
import os
import subprocess
import textwrap
import unittest

from programs import FilesTest

TOOLS = """
import json, pathlib, struct, subprocess
report = pathlib.Path("report")
def update(change, first, load=json.loads, dump=lambda value: json.dumps(value).encode(), name="report"):
    pathlib.Path(name).write_bytes(dump(change(load(report.read_bytes()) if report.exists() else first)))
    os.rename(name, report)
def add_in_place():
    report.exists() or report.write_text("0")
    with report.open("r+") as file:
        total = int(file.read())
        file.seek(0), print(total + 1, file=file)
"""
# usage: static MODE TEXT [FILE]
STATIC = r"""
#include <stdio.h>
int main(int count, char** words) {
  FILE* file = fopen(count > 3 ? words[3] : "report", words[1]);
  return !file || fprintf(file, "this is %s\n", words[2]) < 0 || fclose(file);
}"""


class Repeats(FilesTest):
    def stepping(self, each_step: str, before: str = "pass") -> None:
        (self.folder / "report").unlink(missing_ok=True)
        self.program(TOOLS + textwrap.dedent(f"""
            def await_a_later_date():
                began = time.time()
                while time.clock_gettime(5) <= began:  # CLOCK_REALTIME_COARSE
                    time.sleep(0.001)
            def work(first):
                if WRITES: {before}
                for step in range(first, 12):
                    checkpoint.step(step), checkpoint.wait(), await_a_later_date()
                    if WRITES: {each_step}
                    reach(step)
            checkpoint = saving()
            checkpoint.run(work)"""))


class Totals(Repeats):
    COUNTED = "the file 'report' may count the repeated steps twice"

    def test_one_that_steps_add_to_is_named(self) -> None:
        for death, each_step in [("3", "update(lambda total: total + 1, 0)"), ("8", "add_in_place()"),
                                 ("8", "update(lambda old: dict(l2=old['l2'] - 0.1, n=old['n'] + 1), dict(l2=0, n=0), name='new')"),
                                 ("8", "update(lambda old: old + 0.1, 0, lambda raw: struct.unpack('d', raw)[0], struct.Struct('d').pack)"),
                                 ("8", "step % 4 or update(lambda total: total + 1, 0)"), ("11", "update(lambda total: total + 1, 0)")]:
            with self.subTest(each_step, death=death):
                self.stepping(each_step)
                self.assert_in_doubt(self.job(death), self.COUNTED)

    def test_so_it_is_after_a_rejoin_and_in_a_new_job(self) -> None:
        self.stepping("add_in_place()")
        self.assert_in_doubt(self.job("8", REJOIN=1), self.COUNTED)
        self.stepping("add_in_place()")
        self.assert_fails(self.job("8", options="", DIRECTORY="saved"), "killed")
        self.assert_in_doubt(self.job(DIRECTORY="saved"), self.COUNTED)

    def test_right_files_that_are_read_and_written_back_are_not(self) -> None:
        for parts in [("update(lambda old: old | {str(step): time.monotonic()}, {})",), ("update(lambda old: max(old, step), 0)",),
                      ("update(lambda old: old | dict(step=step, at=time.monotonic()), {})",), ("update(lambda old: time.time(), 0)",),
                      ("report.write_text(str(time.monotonic())), report.read_text()",), ("pass", "update(lambda starts: starts + 1, 0)")]:
            with self.subTest(parts):
                self.stepping(*parts)
                self.lines(self.job("3 8"))

    def test_nor_one_that_is_written_over_unread(self) -> None:
        self.stepping("file = os.open(report, os.O_RDWR | os.O_CREAT); os.write(file, b'%d' % (99 - step)), os.close(file)")
        self.assert_right(self.job("3 8"), "88")

    def test_nor_a_total_over_several_calm_jobs(self) -> None:
        self.stepping("add_in_place()")
        for total in "12\n", "24\n":
            self.assert_right(self.job(), total)

    def test_nor_a_total_that_no_lost_step_has_added_to(self) -> None:
        self.stepping("step % 4 or add_in_place()")
        self.assert_right(self.job("7"), "3\n")


class StaticChildren(Repeats):
    def setUp(self) -> None:
        super().setUp()
        if subprocess.run([os.environ["CC"], "-static", "-xc", "-", "-o", self.folder / "static"], input=STATIC, text=True).returncode:
            self.skipTest("this needs a static C library")

    def test_a_file_that_one_appends_to_is_named(self) -> None:
        for death, name, each_step in [("3", "report", "subprocess.run(['./static', 'a', str(step)])"),
                                       ("8", "report", "os.system(f'./static a {step}')"),
                                       ("8", "out/u", "os.makedirs('out', exist_ok=True), os.system(f'env ./static a {step} out/u')")]:
            with self.subTest(each_step):
                self.stepping(each_step)
                self.assert_in_doubt(self.job(death), f"the file '{name}' may have output from before the restart twice")

    def test_one_that_it_writes_whole_is_not(self) -> None:
        self.stepping("subprocess.run(['./static', 'w', str(step) * (step % 2 + 1), 'report'])")
        self.assert_right(self.job("3 8 10"), "this is 1111\n")

    def test_nor_are_the_files_that_the_jobs_output_goes_to(self) -> None:
        with open(self.folder / "log", "w"):  # the program has that word, but not the other
            self.stepping("os.system(f'./static w {step}; env -u LD_PRELOAD sh -c \"echo this is {step} | tee -a log >>job.out\"')")
            self.lines(self.job("8"))


if __name__ == "__main__":
    unittest.main()
