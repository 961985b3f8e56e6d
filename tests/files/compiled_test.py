"""Output files of programs in C, C++ and Fortran, through restarts."""
import itertools
import os
import re
import signal
import struct
import unittest

from harness import test_program
from scripts import Test

IN_DOUBT = 65
REPORT = "begun in incarnation +\nfrom 0\n" + "".join(f"{step}{'.' * 20 * step}\n" for step in range(100))


class Compiled(Test):
    def run_program(self, name: str, *words: object, **variables: object) -> tuple[int, str]:
        status, _, errors = self.outcome(self.start(*words, program=test_program(name), options="--restarts 3", **variables))
        return status, errors


class FromCxx(Compiled):
    def test_a_declared_file_is_that_of_a_calm_run(self) -> None:
        for way in "stream", "ofstream", "descriptor":
            with self.subTest(way):
                (self.folder / "report").write_text("an earlier job's\n" * 10_000)
                status, errors = self.run_program("files_report", way, 17, 18, 57, 90)
                self.assertEqual(status, 0, errors)
                self.assertNotIn("warning", errors)
                self.assertEqual((self.folder / "report").read_text(), REPORT)

    def test_an_undeclared_one_is_named(self) -> None:
        for way, words in ("emptied", "is shorter"), ("appended", "has the output of the repeated steps twice"), ("plain ofstream", "may lack"):
            with self.subTest(way):
                status, errors = self.run_program("files_report", way, 57)
                self.assertEqual(status, IN_DOUBT, errors)
                self.assertRegex(errors, f"the file 'report' {words}.*halyard_file_open")

    def test_so_are_those_of_a_library_that_threads_load_in_each_step(self) -> None:
        status, errors = self.run_program("files_plugin_host", os.environ["PLUGIN"])
        self.assertEqual((status, "Sanitizer" in errors), (IN_DOUBT, False), errors)
        for name in "loads", "calls":
            self.assertRegex(errors, f"the file '{name}' (has the output of the repeated steps|may have output from before the restart) twice")

    def test_with_no_restart_it_draws_only_a_warning(self) -> None:
        status, errors = self.run_program("files_report", "plain ofstream")
        self.assertEqual((status, errors.count("warning: a restart could lose output of the file 'report'")), (0, 1), errors)
        self.assertEqual((self.folder / "report").read_text(), REPORT)

    def test_unless_it_does_not_matter(self) -> None:
        for way, pattern in ("plain ofstream, ignored", ""), ("plain ofstream", "other,report"), ("appended", str(self.folder / "r*")):
            with self.subTest(way):
                status, errors = self.run_program("files_report", way, 57, HALYARD_IGNORE_FILES=pattern)
                self.assertEqual((status, "'report'" in errors), (0, False), errors)

    def test_results_that_are_written_after_the_steps_need_no_new_line(self, program: str = "files_late_results") -> None:
        status, errors = self.run_program(program, "-")
        self.assertEqual((status, "the file" in errors), (0, False), errors)
        self.assertEqual((self.folder / "results").read_text(), "30 from 20\n")


class BesideMpi(Compiled):
    def test_its_own_files_are_not_in_doubt(self) -> None:
        for mpi in "mpich", "ompi":
            with self.subTest(mpi):
                FromCxx.test_results_that_are_written_after_the_steps_need_no_new_line(self, f"files_late_results_{mpi}")


class FromFortran(Compiled):
    NAMES = "text", "stream", "records", "bytes"

    def contents(self) -> list[bytes]:
        return [(self.folder / name).read_bytes() for name in self.NAMES]

    def test_each_kind_of_unit_is_as_after_a_plain_open_and_a_calm_run(self) -> None:
        self.assertEqual(self.run_program("files_units", "rewind")[0], 0)
        calm = self.contents()
        for deaths in (), (17, 18, 57, 100), (99,):
            with self.subTest(deaths):
                for name, content in zip(self.NAMES, calm):
                    (self.folder / name).write_bytes(b"old" + content)
                status, errors = self.run_program("files_units", "declared", *deaths)
                self.assertEqual(status, 0, errors)
                self.assertEqual([name for name, one, other in zip(self.NAMES, calm, self.contents()) if one != other], [])

    def test_they_are_whole_after_the_loss_of_the_host_that_writes_them(self) -> None:
        self.assertEqual(self.run_program("files_units", "rewind")[0], 0)
        calm = self.contents()
        job = self.start("declared", program=test_program("files_units"), ranks=3, hosts=3, options="--restarts 1", HOLD_AT=57)
        job.await_matches("holding", 1)
        job.launchers[0].signal_all(signal.SIGKILL)
        self.assertEqual([job.launchers[host].wait() for host in (1, 2)], [0, 0], job)
        self.assertEqual([name for name, one, other in zip(self.NAMES, calm, self.contents()) if one != other], [])

    def test_a_write_that_the_runtime_passes_over_fails_the_next_save(self) -> None:
        for program in "files_full_disk", "files_full_disk_static":
            status, _, errors = self.outcome(self.start(12, program=test_program(program), ranks=1, options="--restarts 1"))
            self.assertEqual((status, "step 20 is not saved" in errors), (0, True), errors)
            self.assertEqual((self.folder / "text").read_text(), "".join(f"{step:3000}\n" for step in range(30)))

    def test_after_the_last_save_such_a_write_puts_the_file_in_doubt(self) -> None:
        status, _, errors = self.outcome(self.start(22, program=test_program("files_full_disk"), ranks=1, options="--restarts 1"))
        self.assertEqual((status, "the file 'text' could not be written to its end" in errors), (IN_DOUBT, True), errors)

    def test_so_does_any_such_write_to_a_unit_that_is_not_declared(self) -> None:
        status, _, errors = self.outcome(self.start(12, "plain", program=test_program("files_full_disk"), ranks=1))
        self.assertEqual((status, "the file 'text' could not be written to its end" in errors), (IN_DOUBT, True), errors)

    def test_each_is_named_if_it_is_not_declared(self) -> None:
        for way, death in ("rewind", 57), ("append", 57), ("append", 5), ("closed", 57), ("closed", 5):
            with self.subTest(way, death=death):
                status, errors = self.run_program("files_units", way, death)
                self.assertEqual((status, [name for name in self.NAMES if f"at rank 0, the file '{name}'" not in errors]), (IN_DOUBT, []), errors)
                for name in self.NAMES:
                    (self.folder / name).unlink()

    def test_a_trace_that_steps_write_by_place_has_every_sample_and_is_named_until_it_is_added(self) -> None:
        for program, unit in itertools.product(("files_trace", "files_trace_static"), ("new", "10")):
            for way, expected in ("added", 0), ("plain", IN_DOUBT):
                with self.subTest(program, unit=unit, way=way):
                    (self.folder / "trace").unlink(missing_ok=True)
                    status, lines, errors = self.outcome(self.start(unit, way, program=test_program(program), options="--restarts 1"))
                    self.assertEqual((status, "the file 'trace'" in errors), (expected, expected != 0), errors)
                    self.assertRegex(lines[-1], "from step [1-9]")
                    self.assertEqual((self.folder / "trace").read_bytes(), struct.pack("100d", *range(1, 101)))

    def test_a_number_that_steps_write_over_is_named_only_if_they_read_it(self) -> None:
        status, errors = self.run_program("files_total", "writes")
        self.assertEqual((status, self.folder.joinpath("report").read_text().strip()), (0, "89"), errors)
        status, errors = self.run_program("files_total", "reads")
        self.assertEqual((status, "the file 'report' may count the repeated steps twice" in errors), (IN_DOUBT, True), errors)

    def test_none_is_named_if_each_step_writes_it_anew(self) -> None:
        status, errors = self.run_program("files_units", "anew", 5, 18, 57)
        # A stream is not cut, so its short records only change the start of its long ones.
        self.assertEqual((status, set(re.findall("the file '(.*?)'", errors)) - {"bytes"}), (0, set()), errors)


if __name__ == "__main__":
    unittest.main()
