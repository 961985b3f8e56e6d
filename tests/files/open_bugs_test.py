"""What the watch on undeclared files cannot see. With the argument `calm` no rank is killed."""
import sys
import unittest

from programs import IN_DOUBT, FilesTest, numbers

DEATHS = "" if "calm" in sys.argv else "8"


class Unseen(FilesTest):
    def assert_right_or_named(self, expected: str, name: str = "report") -> None:
        status, _, errors = self.outcome(self.job(DEATHS))
        self.assertIn(status, (0, IN_DOUBT), errors)
        self.assertTrue(status == IN_DOUBT or self.text(name) == expected, "wrong with status 0")


class BareCall(Unseen):
    def test(self) -> None:
        self.program("""
            import ctypes, platform
            def advance(step):
                if WRITES:
                    openat = {"x86_64": 257, "aarch64": 56}[platform.machine()]
                    file = ctypes.CDLL(None).syscall(openat, -100, b"report", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o666)
                    os.write(file, b"%d\\n" % step), os.close(file)
                reach(step)
            loop(saving(), advance)""")
        self.assert_right_or_named(numbers(12))


class SkipIfItExists(Unseen):
    def test(self) -> None:
        self.program("""
            def advance(step):
                with open(f"u-{step}" if WRITES and not os.path.exists(f"u-{step}") else os.devnull, "wb", 0) as file:
                    reach(step), file.write(b"whole")
            loop(saving(), advance)""")
        self.assert_right_or_named("whole", "u-8")


class OwnBuffer(Unseen):
    def test(self) -> None:
        self.program("""
            lines = []
            loop(saving(), lambda step: (lines.append(f"{step}\\n"), reach(step)))
            WRITES and open("report", "w").writelines(lines)""")
        self.assert_right_or_named(numbers(12))


if __name__ == "__main__":
    unittest.main(argv=[word for word in sys.argv if word != "calm"])
