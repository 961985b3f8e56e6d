"""What C++'s standard streams hold at a save is written, once."""
import os
import subprocess
import tempfile
import unittest

import harness


class Test(unittest.TestCase):
    def expect_every_line(self, *ways: str, reader: str = "cat", program: str = "streams_standard", **variables: str) -> None:
        for way in ways:
            with self.subTest(way):
                command = ["bash", "-o", "pipefail", "-c", f'"$0" "$1" | ({reader})', harness.test_program(program), way]
                ended = subprocess.run(command, capture_output=True, check=True, timeout=120, env=os.environ | variables)
                lines = [line for line in (ended.stderr if way == "clog" else ended.stdout).splitlines() if not line.startswith(b"halyard")]
                self.assertTrue(lines == [b"%d" % number for number in range(max(50, len(lines)))], f"not every line: {lines[-60:]}")

    def expect_every_line_once_declared(self, *ways: str, program: str = "streams_standard") -> None:
        """No save can flush these by itself. So unless the program has declared its flush, a resumption must not end with 0."""
        for way in ways:
            for flush, outcome in ({"FLUSH": "yes"}, (0, False)), ({}, (65, True)):
                with self.subTest(way, **flush), tempfile.TemporaryDirectory() as folder:
                    command, variables = [harness.test_program(program), way], {"DIRECTORY": folder, **flush}
                    if flush:
                        self.expect_every_line(way, program=program, **variables)
                    else:
                        subprocess.run(command, stdout=subprocess.PIPE, check=True, timeout=120, env=os.environ | variables)
                    ended = subprocess.run(command, capture_output=True, timeout=120, env=os.environ | variables)
                    self.assertEqual((ended.returncode, b"the file '/dev/stdout' may lack output" in ended.stderr), outcome, ended.stderr)


class Standard(Test):
    def test_lines_from_before_a_save_outlive_the_process(self) -> None:
        self.expect_every_line("cout", "clog", "wcout", "redirected", "idle thread", "spinning thread", "writing thread")
        self.expect_every_line_once_declared("ofstream")

    def test_so_do_those_that_were_written_straight_to_the_buffer(self) -> None:
        self.expect_every_line("buffer", "buffer with unitbuf", "thread that writes to the buffer")
        self.expect_every_line_once_declared("buffer, parked thread", "buffer, idle thread", "buffer, spinning thread")

    def test_and_those_that_a_class_of_the_programs_has_passed_on(self) -> None:
        self.expect_every_line("forwarded")
        self.expect_every_line_once_declared("forwarded, parked thread")

    def test_a_c_stream_is_left_to_a_thread_that_uses_it_with_no_lock(self) -> None:
        self.expect_every_line("thread that takes no lock", program="streams_standard_unlocked")

    def test_such_a_programs_streams_are_flushed_if_it_has_one_thread(self) -> None:
        self.expect_every_line("printf in blocks", program="streams_standard_unlocked")
        self.expect_every_line_once_declared("printf in blocks, parked thread", "printf in blocks, idle thread", program="streams_standard_unlocked")
        self.expect_every_line("printf in blocks, idle thread")

    def test_so_it_is_if_its_buffer_always_looks_the_same(self) -> None:
        with tempfile.TemporaryFile() as file:
            ended = subprocess.run([harness.test_program("streams_standard_unlocked"), "thread that writes zeros"], stdout=file, stderr=subprocess.PIPE,
                                   check=True, timeout=120)
            self.assertEqual(file.seek(0, 2), int(ended.stderr.split()[-1]))

    def test_a_thread_that_is_blocked_on_another_pipe_holds_up_no_save(self) -> None:
        self.expect_every_line("printf, blocked thread")

    def test_another_process_that_moves_the_offset_is_no_such_thread(self) -> None:
        with tempfile.TemporaryFile("a+b", 0) as file:
            with subprocess.Popen([harness.test_program("streams_standard"), "printf, spinning thread"], stdout=file) as rank:
                while rank.poll() is None:
                    file.write(b" ")
            file.seek(0)
            self.assertEqual(file.read().split(), [b"%d" % number for number in range(50)])

    def test_a_thread_that_waits_for_a_full_pipe_is_left_to_finish_its_write(self) -> None:
        self.expect_every_line("writing thread", "thread that writes to the buffer", reader="sleep 3; cat")


if __name__ == "__main__":
    unittest.main()
