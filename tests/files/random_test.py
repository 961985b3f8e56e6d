"""Random programs with declared files meet random faults, and must end with 0 and a calm run's bytes.

player.c has the words of a program. FIRST and COUNT choose the seeds, and a failure's message has its program.
"""
import os
import random
import re
import subprocess
import sys
import tempfile
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from faults.disk import Disk
from harness import enter_private_namespaces, test_program

HALYARD = str(Path(os.environ["BINARIES"]) / "halyard")
WAYS = "restart", "resubmit", "rejoin", "resize", "earlier step"
Block = list[Any]
Files = dict[str, bytes]


@dataclass
class Place:
    block: Block
    steps: list[int]  # of the loops around it
    is_step: bool
    is_aside: bool


class Program:
    """A loop is ["loop", name, style, end, steps, interval, before, each, after]."""

    def __init__(self, seed: int, way: str) -> None:
        self.dice, self.way, self.names = random.Random(f"{way} {seed}"), way, iter(range(1000))
        self.places: list[Place] = []
        self.is_plain = way == "earlier step"  # which needs one loop, to say which step
        self.top = self.block([], 1 if self.is_plain else self.dice.choice([1, 1, 2]))
        if not self.is_plain and self.dice.random() < 0.2:
            self.insert(self.top, ["table", "table"])
        for _ in range(self.dice.randint(1, 3)):
            self.add_file()
        self.add_faults()

    def block(self, steps: list[int], loops: int = 0, is_step: bool = False, is_aside: bool = False) -> Block:
        self.places.append(place := Place([], steps, is_step, is_aside))
        for _ in range(loops):
            place.block.append(self.loop(steps, is_aside))
        return place.block

    def loop(self, around: list[int], is_aside: bool) -> Block:
        dice, is_outermost = self.dice, not around and not is_aside and not self.is_plain
        steps = dice.randint(3, 5) if around or is_aside else dice.randint(7, 9) if self.is_plain else dice.randint(4, 7)
        style = "steps" if self.is_plain else dice.choice(["steps", "steps", "after", "hand"])
        end = "aside" if is_aside else "kept" if self.is_plain or not around and dice.random() < 0.7 else "destroyed"
        has_aside = is_outermost and dice.random() < 0.15
        before = self.block(around, int(has_aside), is_aside=is_aside or has_aside)
        each = self.block(around + [steps], int(is_outermost and dice.random() < 0.4), True, is_aside)
        return ["loop", f"loop{next(self.names)}", style, end, steps, dice.choice([2, 3]), before, each, self.block(around, is_aside=is_aside)]

    def insert(self, block: Block, operation: Block) -> None:
        block.insert(self.dice.randint(0, len(block)), operation)

    def within(self, block: Block) -> list[Block]:
        return [block] + [inner for each in block if each[0] == "loop" for part in each[6:] for inner in self.within(part)]

    def add_file(self) -> None:
        """It is opened in some block, written there or further in, and closed there."""
        dice, place = self.dice, self.dice.choice(self.places)
        name = f"{dice.choice(['first', 'last'])}{next(self.names)}-" + "%" * len(place.steps)
        first = dice.randint(0, len(place.block))
        last = dice.randint(first, len(place.block))
        inside = place.block[first:last]
        for _ in range(dice.randint(1, 4)):
            block = dice.choice(self.within(inside))
            may_read = any(each.block is block and each.is_step and not each.is_aside for each in self.places)
            self.insert(block, [dice.choice(["line", "line", "dated"] + ["read"] * may_read), name])
        ending = [["close", name]] if "%" in name or dice.random() < 0.8 else []
        if ending and self.way != "resize" and dice.random() < 0.25:
            ending.append([dice.choice(["rename", "remove"]), name])
        place.block[first:last] = [["open", name], *inside, *ending]

    def add_fault(self, how: str, start: int) -> None:
        place = self.dice.choice([place for place in self.places for _ in range(4 if place.is_step else 1)])
        self.insert(place.block, ["fault", how, start, "@" + ".".join(str(self.dice.randrange(steps)) for steps in place.steps)])

    def add_faults(self) -> None:
        for start in range(self.dice.choice([1, 1, 2, 3])):
            self.add_fault(self.dice.choice(["kill", "flushed", "flushed", "error"] + ["full"] * (self.way in ("restart", "resubmit"))), start)
            if self.dice.random() < 0.3:
                self.add_fault("woken", start + 1)


def text_of(block: Block) -> str:
    return " ".join(["{", *(text_of(word) if isinstance(word, list) else str(word) for each in block for word in each), "}"])


class Case:
    def __init__(self, seed: int, way: str) -> None:
        self.seed, self.way, self.dice = seed, way, random.Random(seed)
        self.program = text_of(Program(seed, way).top)
        self.ranks, self.ending = self.dice.choice([1, 2, 3]), self.dice.choice(["return", "closing", "_exit"])
        self.said = ""

    def run(self, folder: Path, attempt: int, *options: object) -> tuple[int, list[str]]:
        variables = {"ATTEMPT": str(attempt), "ENDING": self.ending} | ({"REJOIN": "1"} if self.way == "rejoin" else {})
        command = ["timeout", "-k", 2, 100, HALYARD, "run", "-n", self.ranks, *options, "--", test_program("files_player"), self.program]
        done = subprocess.run(list(map(str, command)), cwd=folder, env=os.environ | variables, stdin=subprocess.DEVNULL, capture_output=True, text=True)
        self.said += f"-- {self.ranks} ranks, {options}: {done.returncode}\n{done.stderr}"
        return done.returncode, done.stdout.splitlines()[-1:]

    def files_in(self, folder: Path) -> Files:
        """No exit handler removes the side files after _exit."""
        paths = [path for path in folder.iterdir() if not (self.ending == "_exit" and ".kept-" in path.name)]
        return {path.name: re.sub(rb"\[\d+\]", b"", path.read_bytes()) for path in paths}

    def choice_of_step(self, saved: Path) -> list[object]:
        steps = sorted({int(found[1]) for path in saved.rglob("*") if (found := re.search(r"step-0*(\d+)", path.name))})
        return ["--resume-step", steps[-2]] if self.way == "earlier step" and len(steps) > 1 else []

    def run_with_faults(self, folder: Path, saved: Path, between: Callable[[], object]) -> tuple[int, list[str]]:
        if self.way in ("restart", "rejoin"):
            return self.run(folder, 0, "--restarts", 9)
        for attempt in range(4):
            if self.way == "resize":
                self.ranks = self.dice.choice([1, 2, 3])
            outcome = self.run(folder, attempt, "--checkpoint-dir", saved, *self.choice_of_step(saved))
            if outcome[0] in (0, 65):
                break
            between()
        return outcome

    def objection(self, disk: Disk | None = None) -> str | None:
        with tempfile.TemporaryDirectory() as top:
            calm, folder = Path(top, "calm"), (disk.path if disk else Path(top)) / f"work-{self.seed}"
            calm.mkdir(), folder.mkdir()
            expected, wanted = self.run(calm, 99), self.files_in(calm)
            for name in wanted if self.seed % 3 == 0 else ():
                (folder / name).write_text("a line of an earlier job\n" * 200)
            if disk:
                subprocess.run(["sync", "--file-system", folder], check=True)
            cut_power = (lambda: (disk.lose_power(), disk.restart())) if disk else bool
            found = self.run_with_faults(folder, Path(top, "saved"), cut_power)
            files = self.files_in(folder)
        wrong = {name: (wanted.get(name), files.get(name)) for name in {*wanted, *files} if wanted.get(name) != files.get(name)}
        if expected[0] == 0 and found == expected and not wrong or self.is_rightly_named(found[0], list(wrong)):
            return None
        return f"seed {self.seed}, {self.way}: {found} for {expected}, {str(wrong)[:600]}\n{self.program}\n{self.said}"

    def is_rightly_named(self, status: int, wrong: list[str]) -> bool:
        """A write that is lost after the last save cannot be made again. Nor can a heading always be told from later lines if no step is left."""
        causes = set(re.findall(r"halyard: at rank \d+, the file '[^']+' (\w+ \w+ \w+ \w+)", self.said))
        allowed = {"could not be written"} if "fault full" in self.program else set()
        allowed |= {"may have a heading"} if " after " in self.program else set()
        return (status == 65 or status == 1 and "File too large" in self.said) and bool(causes) and causes <= allowed


def seeds(count: int) -> range:
    first = int(os.environ.get("FIRST", 0))
    return range(first, first + int(os.environ.get("COUNT", count)))


class RandomPrograms(unittest.TestCase):
    def test_each_ends_as_a_calm_run_does(self) -> None:
        with ThreadPoolExecutor(int(os.environ.get("AT_ONCE", 1))) as pool:
            objections = [each for each in pool.map(lambda seed: Case(seed, WAYS[seed % len(WAYS)]).objection(), seeds(60)) if each]
        self.assertFalse(objections, f"{len(objections)} are bad:\n" + "\n".join(objections[:6]))

    def test_an_inner_loop_before_a_save_by_hand_that_is_repeated(self) -> None:
        self.assertIsNone(Case(500238, "resize").objection())

    def test_a_second_restart_from_a_save_of_the_last_step(self) -> None:
        self.assertIsNone(Case(501107, "rejoin").objection())
        self.assertIsNone(Case(501258, "resize").objection())


class OpenBug(unittest.TestCase):
    def test(self) -> None:
        """Without the argument `dies`, the faults are left out."""
        case = Case(502363, "resize")
        if "dies" not in sys.argv:
            case.program = re.sub(r"fault \w+ \d+ @\S* ", "", case.program)
        self.assertIsNone(case.objection())


class RandomPowerCuts(unittest.TestCase):
    def test_each_ends_as_a_calm_run_does(self) -> None:
        try:
            disk = Disk(Path(self.enterContext(tempfile.TemporaryDirectory())))
        except SystemExit:
            self.skipTest("this needs loop devices and ext4")
        for seed in seeds(12):
            self.assertIsNone(Case(seed, "resubmit").objection(disk))


if __name__ == "__main__":
    if any(word.startswith("RandomPowerCuts") for word in sys.argv):
        enter_private_namespaces()
    unittest.main(argv=[word for word in sys.argv if word != "dies"])
