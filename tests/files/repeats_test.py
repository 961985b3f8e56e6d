"""Files that steps read back, and children that cannot be watched."""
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
            def work(first):
                if WRITES: {before}
                for step in range(first, 12):
                    checkpoint.step(step), checkpoint.wait()
                    if WRITES: {each_step}
                    reach(step)
            checkpoint = saving()
            checkpoint.run(work)"""))


class Totals(Repeats):
    COUNTED = "the file 'report' may (count|have rows or members of) the repeated steps twice.*keep what steps read back in the checkpoint"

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

    def test_so_is_any_other_that_is_read_and_written_back(self) -> None:
        for parts in [("update(lambda old: old | {str(step): time.monotonic()}, {})",), ("update(lambda old: max(old, step), 0)",),
                      ("update(lambda old: [n + (step % 3 == at) for at, n in enumerate(old)], [0] * 999)",),
                      ("pass", "update(lambda starts: starts + 1, 0)")]:
            with self.subTest(parts):
                self.stepping(*parts)
                self.assert_in_doubt(self.job("3 8"), self.COUNTED)

    def test_a_calm_run_warns_of_it(self) -> None:
        self.stepping("update(lambda total: total + 1, 0)")
        status, _, errors = self.outcome(self.job())
        self.assertEqual(status, 0, errors)
        self.assertRegex(errors, "warning: a restart could .* the file 'report'.*keep what steps read back in the checkpoint")

    def test_one_that_is_read_only_after_it_is_written_is_not_named(self) -> None:
        self.stepping("report.write_text(str(step)), report.read_text()")
        self.assert_right(self.job("3 8"), "11")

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

    def test_one_is_named_whatever_it_writes(self) -> None:
        for death, each_step in [("3", "subprocess.run(['./static', 'a', str(step)])"), ("8", "os.system(f'./static a {time.time()}')"),
                                 ("8", "os.makedirs('out', exist_ok=True), os.system(f'env ./static a {step} out/u')"),
                                 ("8", "os.waitpid(os.posix_spawn('./static', ['static', 'a', 'x'], {}), 0)")]:
            with self.subTest(each_step):
                self.stepping(each_step)
                self.assert_in_doubt(self.job(death), "the file './static' is a program whose files Halyard cannot watch")

    def test_so_is_one_that_has_lost_the_preloaded_library(self) -> None:
        self.stepping("os.system(f'env -u LD_PRELOAD sh -c \"echo {step} >>report\"')")
        self.assert_in_doubt(self.job("8"), "the file 'sh' is a program whose files Halyard cannot watch")

    def test_a_calm_run_only_warns_and_the_user_can_vouch_for_it(self) -> None:
        self.stepping("subprocess.run(['./static', 'w', str(step) * (step % 2 + 1), 'report'])")
        status, _, errors = self.outcome(self.job())
        self.assertEqual((status, "the files of './static', which Halyard cannot watch" in errors), (0, True), errors)
        self.assert_right(self.job("3 8 10", HALYARD_IGNORE_FILES="static"), "this is 1111\n")


if __name__ == "__main__":
    unittest.main()
