"""Which clauses count as cleaning up after an error. It needs only an interpreter, so run it with each new version of Python."""
import asyncio
import contextlib
import runpy
import sys
import unittest
from pathlib import Path

IS_CLEANING_UP = runpy.run_path(str(Path(__file__).resolve().parents[2] / "bindings/python/halyard/_clauses.py"))["is_cleaning_up_after_an_error"]
CAUGHT = "try: raise OSError\nexcept OSError as error:\n "
PASSING = "try: raise OSError\nfinally:\n "


class Finished(SystemExit):
    pass


class Clauses(unittest.TestCase):
    def expect(self, answer: bool, *programs: str) -> None:
        for program in programs:
            for source in program, "def main():\n " + program.replace("\n", "\n ") + "\nmain()":
                answers: list[bool] = []
                with contextlib.suppress(OSError, KeyError, SystemExit):
                    exec(source, dict(ask=lambda: answers.append(IS_CLEANING_UP()), sys=sys, contextlib=contextlib, asyncio=asyncio,
                                      Finished=Finished, zero=0))
                with self.subTest(source):
                    self.assertEqual(answers, [answer])

    def test_an_error_passes_a_finally_or_a_with(self) -> None:
        self.expect(True, PASSING + "ask()", PASSING + "ask(); sys.exit(zero)", PASSING + "try: ask()\n except KeyError: pass",
                    PASSING + "for each in [1]: ask()", CAUGHT + "try: raise KeyError\n finally: ask()",
                    "with contextlib.ExitStack() as stack: stack.callback(ask); raise OSError",
                    "@contextlib.contextmanager\ndef job():\n try: yield\n finally: ask()\nwith job(): raise OSError",
                    "async def job():\n async with contextlib.AsyncExitStack() as stack: stack.callback(ask); raise OSError\n"
                    "asyncio.run(job())")

    def test_an_except_may_end_in_an_error(self) -> None:
        self.expect(True, *(CAUGHT + "ask()\n " + ending for ending in (
            "raise", "raise error", "raise KeyError(f'shot {zero}') from error", "sys.exit(1)", "raise SystemExit('bad input')",
            "if zero: print()\n raise", "if zero: sys.exit(2)\n raise KeyError", "while zero: pass\n raise",
            "try: int()\n except KeyError: pass\n raise")))

    def test_any_other_has_caught_it(self) -> None:
        self.expect(False, *(CAUGHT + "ask()\n " + ending for ending in (
            "pass", "pass\nraise KeyError", "if zero: raise", "assert not zero", "sys.exit()", "sys.exit(0)", "sys.exit(zero)",
            "sys.exit(1 * zero)", "sys.exit(0 if not zero else 1)", "raise SystemExit", "raise SystemExit(zero)", "raise Finished",
            "raise SystemExit(1 if zero else 0)", "if not zero: sys.exit(0)\n sys.exit(1)", "if not zero: sys.exit()\n raise KeyError")))

    def test_a_helper_may_exit_before_the_clause_ends(self) -> None:
        self.expect(False, "def finish(): ask(); sys.exit(0)\n" + CAUGHT + "if not zero: finish()\n sys.exit(1)")

    def test_so_has_one_inside_a_finallys_reach(self) -> None:
        self.expect(False, "try: raise OSError\nexcept OSError: ask()\nfinally: pass", "try: sys.exit()\nfinally: ask()",
                    "try: pass\nfinally: ask()", CAUGHT + "with contextlib.nullcontext(): ask()",
                    *["try: raise OSError\nexcept* OSError: ask()"] * (sys.version_info >= (3, 11)))


if __name__ == "__main__":
    unittest.main()
