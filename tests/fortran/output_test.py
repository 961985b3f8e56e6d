"""What a program wrote before a checkpoint is in its files after a restart."""
import os
import re
import subprocess
import tempfile
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import expect, program, test_program


def letters_beside_a_writer(way: str, in_doubt: tuple[str, ...] | None = None, runtime: str = "") -> list[int]:
    """A second run must name the files that are `in_doubt`, and no other of these."""
    names = "log", "asynchronous", "line", "twice"
    with tempfile.TemporaryDirectory() as folder:
        command = [test_program(f"fortran_writer_thread{runtime}"), way]
        subprocess.run(command, cwd=folder, stdout=subprocess.PIPE, check=True, timeout=240)
        letters = [Path(folder, name).read_bytes().count(b"x") for name in names]
        if in_doubt is not None:
            ended = subprocess.run(command, cwd=folder, capture_output=True, text=True, timeout=240, env=os.environ | {"HALYARD_IGNORE_FILES": "snapshot*"})
            named = tuple(name for name in names if f"the file '{name}' may lack output" in ended.stderr)
            expect((ended.returncode, named) == (65 if in_doubt else 0, in_doubt), f"status {ended.returncode}: {ended.stderr}")
        return letters


class Output(unittest.TestCase):
    def keeps_every_sample(self, runtime):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ended = subprocess.run([program("halyard"), "run", "-n", "2", "--restarts", "1", "--", test_program(f"fortran_output_{runtime}")],
                               cwd=folder, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, timeout=120)
        self.assertEqual((ended.returncode, set(re.findall(r"at rank \d, the file '(\w+)", ended.stderr))), (65, {"appended", "new"}), ended.stderr)
        for name in (f"{kind}.{rank}" for kind in ("numbered", "new", "appended") for rank in (0, 1)):
            with self.subTest(name):
                self.assertEqual(set((folder / name).read_bytes()), set(range(1, 101)))

    def test_of_a_survivor_and_of_a_killed_rank(self):
        self.keeps_every_sample("shared")

    def test_with_a_static_runtime(self):
        self.keeps_every_sample("static")

    def test_of_a_kernel_whose_program_does_not_use_the_module(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        output = subprocess.check_output([test_program("fortran_kernels_caller")], cwd=folder, timeout=60)
        self.assertEqual(list(output), sorted([1, 2, 3, 4, 5] * 2))
        self.assertEqual(list((folder / "trace").read_bytes()), [1, 2, 3, 4, 5])

    def test_that_of_a_kernel_with_a_static_runtime_is_named(self) -> None:
        for name, outcome in ("fortran_static_kernels_caller", (65, True)), ("fortran_kernels_caller", (0, False)):
            with self.subTest(name), tempfile.TemporaryDirectory() as folder:
                for _ in "first", "resumed":
                    ended = subprocess.run([test_program(name)], cwd=folder, env=os.environ | {"DIRECTORY": "saved"}, capture_output=True, timeout=60)
                self.assertEqual((ended.returncode, b"the file 'trace' may lack output" in ended.stderr), outcome, ended.stderr)

    def test_beside_a_thread_that_opens_and_closes_units(self):
        self.assertEqual(letters_beside_a_writer("often")[0], 1000)

    def test_every_kind_of_unit_once_that_thread_has_ended(self) -> None:
        self.assertEqual(letters_beside_a_writer("ends", ()), [1000] * 4)

    def test_every_kind_of_unit_beside_that_thread_if_it_is_declared(self) -> None:
        self.assertEqual(letters_beside_a_writer("declared", ()), [1000] * 4)
        self.assertEqual(letters_beside_a_writer("declared", (), "_static"), [1000] * 4)

    def test_a_file_that_the_thread_closes_during_a_save_gets_no_other_name(self) -> None:
        with ThreadPoolExecutor(4) as pool:
            self.assertEqual(list(pool.map(letters_beside_a_writer, ["declared"] * 200, [()] * 200)), [[1000] * 4] * 200)

    def test_every_kind_of_unit_beside_that_thread_with_no_declaration(self) -> None:
        self.assertEqual(letters_beside_a_writer("once", ()), [1000] * 4)
        self.assertEqual(letters_beside_a_writer("often"), [1000] * 4)

    def test_with_a_static_runtime_those_that_need_their_number_are_named(self) -> None:
        self.assertEqual(letters_beside_a_writer("once", ("asynchronous", "line", "twice"), "_static")[0], 1000)

    def test_no_save_crashes_on_a_unit_that_has_just_been_closed(self) -> None:
        subprocess.run([test_program("fortran_closing_thread")], cwd=self.enterContext(tempfile.TemporaryDirectory()), check=True, timeout=240)

    def troubled(self, how):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        return subprocess.run([test_program("fortran_troubled_output"), how], cwd=self.folder, stdout=subprocess.PIPE, text=True,
                              timeout=60).stdout

    def test_a_named_pipe_is_flushed_only_if_the_program_writes_it(self, reader=os.O_RDONLY):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        ends = []
        for name, access in ("input", os.O_RDWR), ("output", reader):
            os.mkfifo(folder / name)
            ends.append(os.open(folder / name, access | os.O_NONBLOCK))
            self.addCleanup(os.close, ends[-1])
        os.write(ends[0], b"abcd")
        ended = subprocess.run([test_program("fortran_troubled_output"), "pipes"], cwd=folder, stdout=subprocess.PIPE, timeout=60)
        self.assertEqual((ended.stdout, os.read(ends[1], 9)), (b"abcd\n", b"ab"))

    def test_so_it_is_if_its_reader_could_also_write(self):
        self.test_a_named_pipe_is_flushed_only_if_the_program_writes_it(os.O_RDWR)

    def test_a_wrapper_that_holds_the_programs_input_is_no_reader_of_its_output(self):
        folder = self.enterContext(tempfile.TemporaryDirectory())
        script = 'mkfifo input; printf abcd >input & exec <input; wait; "$0" pipes; true'
        self.assertEqual(subprocess.check_output(["sh", "-c", script, test_program("fortran_troubled_output")], cwd=folder, timeout=60), b"abcd\n")

    def test_a_save_may_come_inside_a_print_statement(self):
        self.assertEqual(self.troubled("printed"), "0\n")

    def test_a_unit_that_is_held_keeps_no_other_from_its_flush(self):
        self.troubled("written")
        self.assertEqual((self.folder / "free").read_text(), "early")

    def test_a_save_fails_if_a_file_cannot_be_flushed(self):
        for how in "full-unit", "full-stream":
            self.assertIn("cannot be flushed (File too large)", self.troubled(how))


if __name__ == "__main__":
    unittest.main()
