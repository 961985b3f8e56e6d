"""A launcher that runs out of addresses says so."""
import os
import resource
import subprocess
import tempfile
import unittest

from harness import program


class OwnAddressLimit(unittest.TestCase):
    def assert_names_the_cure(self, stack_mib: int, *words: str) -> None:
        def limit() -> None:
            resource.setrlimit(resource.RLIMIT_AS, (100 << 20,) * 2)
            resource.setrlimit(resource.RLIMIT_STACK, (stack_mib << 20,) * 2)
        job = subprocess.run([program("halyard"), "run", *words], preexec_fn=limit, stdin=subprocess.DEVNULL,
                             stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, timeout=100)
        self.assertEqual(job.returncode, 1, job.stderr)
        self.assertRegex(job.stderr, "out of memory.*102400 KiB of addresses, so raise ulimit -v")

    def test_when_a_thread_cannot_start(self) -> None:
        self.assert_names_the_cure(100, "-n", "1", "--", "true")

    def test_when_unfinished_lines_fill_its_memory(self) -> None:
        self.assert_names_the_cure(1, "-n", "40", "--", "sh", "-c", "head -c 4M /dev/zero; sleep 100")


class NoMemoryLeft(unittest.TestCase):
    def assert_says_so(self, thread: str) -> None:
        """The rank ends the launcher's memory, and then prints until the launcher is gone."""
        with tempfile.TemporaryDirectory() as folder:
            shortage = {"LD_PRELOAD": program("../lib/liblaunch_no_memory.so"), "NO_MEMORY_FILE": f"{folder}/none",
                        "NO_MEMORY_THREAD": thread}
            script = ': >"$NO_MEMORY_FILE"; while echo a line that is too long for a short string; do sleep 0.05; done'
            job = subprocess.run([program("halyard"), "run", "-n", "1", "--", "sh", "-c", script], env=os.environ | shortage,
                                 stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True, timeout=100)
        self.assertEqual(job.returncode, 1, job.stderr)
        self.assertIn("halyard: out of memory", job.stderr)

    def test_in_any_thread(self) -> None:
        self.assert_says_so("")

    def test_in_the_thread_that_writes_the_output(self) -> None:
        self.assert_says_so("halyard-output")


if __name__ == "__main__":
    unittest.main()
