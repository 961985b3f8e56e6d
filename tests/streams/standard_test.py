"""What C++'s standard streams hold at a save is written, once."""
import subprocess
import unittest

import harness


class Standard(unittest.TestCase):
    def test_lines_from_before_a_save_outlive_the_process(self) -> None:
        for way in "cout", "clog", "wcout", "redirected", "idle thread", "writing thread":
            with self.subTest(way):
                ended = subprocess.run([harness.test_program("streams_standard"), way], capture_output=True, check=True, timeout=120)
                lines = [line for line in (ended.stderr if way == "clog" else ended.stdout).splitlines() if not line.startswith(b"halyard")]
                self.assertTrue(lines == [b"%d" % number for number in range(max(50, len(lines)))], lines[-60:])


if __name__ == "__main__":
    unittest.main()
