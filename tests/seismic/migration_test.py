"""halyard-rtm, as a user runs it."""
import functools
import math
import os
import random
import re
import shutil
import signal
import struct
import subprocess
import tempfile
import unittest
from pathlib import Path
from typing import Any, Iterable, Sequence

from harness import LoopbackJob, program
from seismic_test import WithFolder, checksum as fire_shots, checksum_of, write_model

ROOT = Path(__file__).resolve().parents[2]
SMALL = ("--size", "24x1x20", "--shots", 3, "--steps", 160, "--checkpoint-every", 50)
Fields = Iterable[tuple[int, str, int]]  # of a SEG-Y header: first byte, format, value


def start(ranks: int, *arguments: Any, restarts: int = 0, launch: Sequence[Any] = (), **more: Any) -> LoopbackJob:
    return LoopbackJob(["run"], ["-n", ranks, "--restarts", restarts, *launch, "--", program("halyard-rtm"), *arguments], **more)


def checksum(ranks: int, *arguments: Any, **more: Any) -> str:
    with start(ranks, *arguments, **more) as job:
        total = checksum_of(job)
        assert "blank" not in "".join(job.errors), job
        return total


@functools.cache
def undisturbed(*more: Any) -> str:
    return checksum(1, *(more or SMALL))


def read_image(path: Path) -> list[tuple[float, ...]]:
    data = path.read_bytes()
    return list(struct.iter_unpack(f">240x{struct.unpack_from('>h', data, 3220)[0]}f", data[3600:]))


def peak(column: Sequence[float], first: int, last: int) -> int:
    return max(range(first, min(last + 1, len(column))), key=lambda z: column[z])


def header(size: int, fields: Fields, text: bytes = b"") -> bytes:
    result = bytearray(text.ljust(size, b"\0"))
    for byte, form, value in fields:
        struct.pack_into(">" + form, result, byte - 1, value)
    return bytes(result)


def resumptions(job: LoopbackJob) -> list[tuple[str, int]]:
    return [(loop, int(step)) for loop, step in re.findall(r"(\w+) loop: resumed at step (\d+)", job.output())]


class WithSurvey(WithFolder):
    """A line of 600 m over a flat reflector, 250 m down at 2000 m/s. Its echoes come from geometry, not from the solver."""

    corner, direction = 0j, 1 + 0j  # of the line, on the map

    def place(self, byte: int, along: complex) -> Fields:
        at = self.corner + along * self.direction
        return (71, "h", -100), (byte, "i", round(at.real * 100)), (byte + 4, "i", round(at.imag * 100))

    def model(self, top: int = 0) -> tuple[Any, ...]:
        path = self.folder / "model.sgy"
        path.write_bytes(header(3600, [(3217, "h", 10), (3221, "h", 40), (3225, "h", 5)], b"C 1 Domain: depth") + b"".join(
            header(240, [(21, "i", x + 1), (109, "h", top), *self.place(181, 10 * x)]) + struct.pack(">40f", *[2000] * 40) for x in range(61)))
        return "--model", path

    def traces(self, name: str = "traces.sgy", sources: Sequence[int] = (200, 400), fields: Fields = (), interval: int = 4000,
               scale: float = 1) -> Path:
        data = header(3600, [(3217, "h", interval), (3221, "h", 90), (3225, "h", 5)])
        for receiver in range(0, 601, 20):  # so the shots' traces are interleaved
            for source in sources:
                arrival = math.hypot(receiver - source, 500 - 20 - 30) / 2000
                phases = [(math.pi * 18 * (0.04 + sample * 0.004 - arrival)) ** 2 for sample in range(90)]
                data += header(240, [(49, "i", 20), (41, "i", -30), (109, "h", 40), *self.place(73, source),
                                     *self.place(81, receiver), *fields])
                data += struct.pack(">90f", *(scale * (1 - 2 * phase) * math.exp(-phase) for phase in phases))
        (self.folder / name).write_bytes(data)
        return self.folder / name

    def assert_refused(self, words: str, *arguments: Any, ranks: int = 2, **more: Any) -> None:
        with start(ranks, *arguments, restarts=1, **more) as job:
            self.assertEqual((job.finish(), job.count("checksum")), (2, 0), job)
            ours = [line for line in job.errors if line.startswith("halyard-rtm:")]
            self.assertEqual(len(ours), 1, job)
            self.assertIn(words, ours[0])


class Reflectors(WithFolder):
    def test_each_layer_of_the_built_in_model_is_imaged_at_its_depth(self) -> None:
        checksum(2, "--size", "200x1x80", "--shots", 8, "--segy", self.folder / "image.sgy")
        image = read_image(self.folder / "image.sgy")
        for x in range(30, 170):
            along = x / 200
            dome = math.exp(-((along - 0.68) / 0.13) ** 2 - 0.25)
            for top in 0.20, 0.38 + 0.12 * along - 0.12 * dome, 0.66 + 0.06 * along - 0.24 * dome, 0.94 - 0.40 * dome:
                above = math.floor(80 * top)  # the reflector lies between this cell and the next
                self.assertAlmostEqual(peak(image[x], above - 5, above + 6), above + 0.5, delta=1.5, msg=(x, top))

    def test_shots_of_halyard_seismic_are_migrated_in_three_dimensions(self) -> None:
        write_model(self.folder / "earth.sgy", [[[2000] * 20 + [2600] * 10] * 30] * 10)
        (self.folder / "receivers").write_text("".join(f"{x} {y} 20\n" for x in range(0, 300, 20) for y in range(10, 100, 20)))
        fire_shots(2, "--model", self.folder / "earth.sgy", "--steps", 230, "--receivers", self.folder / "receivers",
                   "--traces", self.folder / "shot.sgy")
        work = "--uniform", 2000, "--size", "30x10x30", "--traces", self.folder / "shot.sgy", "--segy", self.folder / "image.sgy"
        self.assertEqual(checksum(1, *work), checksum(8, *work))
        for column in read_image(self.folder / "image.sgy")[105:205:10]:
            self.assertAlmostEqual(peak(column, 0, 29), 19.5, delta=1.5)


class OwnData(WithSurvey):
    def test_a_reflector_is_imaged_at_its_depth_wherever_the_line_lies_on_the_map(self) -> None:
        wanted = checksum(2, *self.model(), "--traces", self.traces(), "--segy", self.folder / "image.sgy")
        for column in read_image(self.folder / "image.sgy")[15:46]:
            self.assertAlmostEqual(peak(column, 0, 39), 25, delta=1)
        self.corner = 512000 + 6100000j
        self.assertEqual(checksum(1, "--uniform", 2000, "--size", "61x1x40", "--origin", "512000,6100000",
                                  "--traces", self.traces()), wanted)
        self.direction = -0.6 + 0.8j
        self.assertEqual(checksum(3, *self.model(), "--traces", self.traces("a.sgy", [200]), self.traces("b.sgy", [400]),
                                  "--crash", "0@1:backward:20", restarts=1), wanted)

    def test_a_model_may_begin_above_the_datum(self) -> None:
        checksum(1, *self.model(top=-50), "--traces", self.traces(), "--segy", self.folder / "image.sgy")
        self.assertEqual(struct.unpack_from(">h", (self.folder / "image.sgy").read_bytes(), 3600 + 108), (-50,))
        for column in read_image(self.folder / "image.sgy")[15:46]:
            self.assertAlmostEqual(peak(column, 0, 39), 30, delta=1)
        self.assert_refused("outside", *self.model(top=200), "--traces", self.traces())

    def test_silent_traces_draw_a_warning(self) -> None:
        with start(1, *self.model(), "--shots", 1, "--traces", self.traces(scale=0)) as job:
            checksum_of(job)
            self.assertIn("the image is blank", "".join(job.errors))


class BadInput(WithSurvey):
    def test_traces(self) -> None:
        for words, how in (("no sample interval", {"interval": 0}), ("two sample intervals", {"fields": [(117, "h", 2000)]}),
                           ("trace 1 has a sample that is not a finite", {"scale": math.nan}),
                           ("the source of trace 1", {"sources": [900]}), ("are angles", {"fields": [(89, "h", 3)]}),
                           ("whose depth runs from 0", {"fields": [(41, "i", 50)]}),
                           ("must hold their coordinates", {"fields": [(73, "i", 0), (81, "i", 0)]}),
                           ("give a 3-D model", {"fields": [(85, "i", 30000)]}),
                           ("no trace is marked as seismic", {"fields": [(29, "h", 2)]}),
                           ("end before the shot", {"fields": [(109, "h", -900)]})):
            self.assert_refused(words, *self.model(), "--traces", self.traces(**how))
        path = self.traces()
        self.assert_refused("hold only 2", *self.model(), "--traces", path, "--shots", 3)
        self.assert_refused("it holds 2 shots", *self.model(), "--traces", path, self.traces("one.sgy", [200]))
        self.assert_refused("twice", *self.model(), "--traces", path, path)
        self.assert_refused("not a file", "--traces", self.folder / "none.sgy")
        path.write_bytes(path.read_bytes()[:-5])
        self.assert_refused("whole number of traces", "--traces", path)

    def test_outputs_destroy_nothing(self) -> None:
        path, shot = self.traces(), self.folder / "shot.sgy"
        fire_shots(1, "--size", "4x4x4", "--steps", 5, "--traces", shot)
        before = path.read_bytes(), shot.read_bytes()
        self.assert_refused("would destroy the input", *self.model(), "--traces", path, "--segy", path, "--overwrite")
        self.assert_refused("did not write it", *SMALL, "--segy", shot)
        self.assert_refused("cannot write", *SMALL, "--image", self.folder / "none/image.png")
        self.assert_refused("give another --shot-dir", *SMALL, "--shot-dir", shot, HALYARD_TASK="0")
        self.assertEqual((path.read_bytes(), shot.read_bytes()), before)

    def test_options(self) -> None:
        self.assert_refused("No such file", "--model", self.folder / "none.sgy")
        self.assert_refused("unstable", "--dt", 2)
        self.assert_refused("--shot", "--shot", 2)
        self.assert_refused("--tasks 3", *SMALL, HALYARD_TASK="3")
        self.assert_refused("too small", "--size", "2x1x2", ranks=13)
        for crash in "2@0:stack", "0@0:forward", "0@0:sideways:1", "0@3:stack", "0@0:forward:160":
            self.assert_refused("--crash", *SMALL, "--crash", crash)


class Answers(WithFolder):
    def test_every_output_is_the_same_on_any_ranks_and_hosts(self) -> None:
        results = set()
        files = self.folder / "image.png", self.folder / "image.sgy"
        for ranks, hosts in (1, 1), (2, 1), (5, 3), (12, 1):  # of 12, some have only sponge
            total = checksum(ranks, *SMALL, "--image", files[0], "--segy", files[1], hosts=hosts)
            results.add((total, *(file.read_bytes() for file in files)))
        self.assertEqual(len(results), 1)
        self.assertEqual(files[0].read_bytes()[1:4], b"PNG")
        self.assertNotEqual(checksum(1, *SMALL, "--frequency", 18.001), total)


class Kills(unittest.TestCase):
    def test_each_loop_goes_on_from_its_own_checkpoint(self) -> None:
        recorded, sent = ("record", 160), ("forward", 160)
        crashes = {"1@0:record:70": [("record", 50)],
                   "0@0:forward:120": [recorded, ("forward", 100)],
                   "2@1:between": [("shot", 1), recorded, sent],
                   "1@1:backward:70": [("shot", 1), recorded, sent, ("backward", 50)],
                   "2@1:stack": [("shot", 1), recorded, sent, ("backward", 160)],
                   "0@2:record:0": [("shot", 2)],
                   "0@2:written": [("shot", 3)]}
        for hosts in 1, 3:
            with start(3, *SMALL, "--crash", *crashes, restarts=2, hosts=hosts) as job:
                self.assertEqual(checksum_of(job), undisturbed())
                self.assertEqual(resumptions(job), sum(crashes.values(), []), job)

    def test_a_job_that_resumes_its_first_shot_is_not_said_to_start_afresh(self) -> None:
        launch = "--checkpoint-dir", self.enterContext(tempfile.TemporaryDirectory())
        with start(2, *SMALL, "--crash", "1@0:forward:120", launch=launch) as job:
            self.assertNotEqual(job.finish(), 0, job)
        for more in ("--frequency", 17), ():
            with start(2, *SMALL, *more, launch=launch) as job:
                self.assertEqual(job.finish(), 0, job)
                self.assertEqual(resumptions(job), [] if more else [("record", 160), ("forward", 100)], job)
                self.assertEqual("starts afresh" in "".join(job.errors), bool(more), job)

    def test_kills_from_outside_change_nothing(self) -> None:
        work = *SMALL[:2], "--shots", 36, *SMALL[4:]
        dice = random.Random(7)
        saying_its_pid = "sh", "-c", 'echo pid $$; exec "$0" "$@"', program("halyard-rtm")  # a search might outlast the job
        with LoopbackJob(["run"], ["-n", 3, "--restarts", 8, "--", *saying_its_pid, *work]) as job:
            for shot in range(0, 12, 2):
                job.wait_for(f"migrating shot {shot} ")
                job.wait_for("cells of", shot // 2 + 1)
                job.wait_for("pid ", 3 * (shot // 2 + 1))
                os.kill(int(dice.choice(re.findall(r"pid (\d+)", job.output())[-3:])), signal.SIGKILL)
            self.assertEqual(checksum_of(job), undisturbed(*work))
            self.assertEqual(job.count("cells of"), 7, job)


class Stacking(WithSurvey):
    """Each task is a job of its own here, so that the test chooses their order, and can repeat one."""

    def task(self, number: int, *more: Any, ranks: int = 2) -> list[str]:
        with start(ranks, *SMALL, "--shot-dir", self.folder, *more, restarts=1, HALYARD_TASK=str(number)) as job:
            self.assertEqual(job.finish(), 0, job)
            return re.findall(r"checksum (\w+)", job.output())

    def test_a_shot_that_is_written_twice_is_stacked_once(self) -> None:
        self.assertEqual(self.task(2) + self.task(0, "--crash", "0@0:written") + self.task(2, ranks=1), [])
        self.assertEqual(self.task(1, "--frequency", 17), [])  # of another survey
        self.assertEqual(self.task(1, "--crash", "0@1:written", ranks=3), [undisturbed()])
        self.assertEqual(self.task(0), [undisturbed()])  # as one that was cut off, and comes late

    def test_a_missing_or_damaged_shot_is_named(self) -> None:
        stack = *SMALL, "--shot-dir", self.folder, "--stack-only"
        self.assert_refused("there is no", *stack)
        self.task(1)
        self.assert_refused("lacks these shots: 0, 2", *stack)
        self.task(0), self.task(2)
        self.assertEqual(checksum(1, *stack), undisturbed())
        path = next(self.folder.glob("*/shot-1"))
        whole = path.read_bytes()
        for damaged in whole[:100], bytes([whole[0] ^ 1]) + whole[1:], path.with_name("shot-2").read_bytes():
            path.write_bytes(damaged)
            self.assert_refused("shot-1 is damaged", *stack)
        self.assertEqual(self.task(1), [undisturbed()])


class Pools(WithFolder):
    def pool(self, ranks: int, each: int, *more: Any, tasks: int = 3, hosts: int = 1) -> LoopbackJob:
        return start(ranks, *SMALL[:2], *SMALL[4:], "--shot-dir", self.folder / f"{ranks}-{each}", *more, restarts=3, hosts=hosts,
                     launch=["--tasks", tasks, "--ranks-per-task", each])

    def assert_stacked(self, job: LoopbackJob, wanted: str) -> None:
        self.assertEqual(set(re.findall(r"checksum (\w+)", job.output())), {wanted}, job)

    def test_any_pool_gives_the_image_of_the_shots_in_turn(self) -> None:
        wanted = checksum(2, *SMALL, "--segy", self.folder / "in-turn.sgy")
        for ranks, each, hosts in (1, 1, 1), (6, 2, 1), (6, 3, 3):
            with self.pool(ranks, each, "--segy", self.folder / f"{each}.sgy", hosts=hosts) as job:
                self.assertEqual(job.finish(), 0, job)
                self.assert_stacked(job, wanted)
                self.assertEqual((self.folder / f"{each}.sgy").read_bytes(), (self.folder / "in-turn.sgy").read_bytes())

    def test_kills_restart_only_their_own_task(self) -> None:
        crashes = "1@0:forward:70", "0@0:between", "1@0:backward:120", "1@2:stack", "0@2:written"
        with self.pool(6, 2, "--crash", *crashes, hosts=3) as job:
            self.assertEqual(job.finish(), 0, job)
            self.assert_stacked(job, undisturbed())
            self.assertEqual([job.count(f"[task {task}] 24x1x20 cells") for task in range(3)], [4, 1, 3], job)
            for line in ("[task 0] forward loop: resumed at step 50 ", "[task 0] backward loop: resumed at step 100 ",
                         "[task 2] shot loop: resumed at step 1 "):
                self.assertEqual(job.count(line), 1, job)

    def test_a_lost_host_changes_nothing(self) -> None:
        with self.pool(3, 2, tasks=12, hosts=3) as job:
            job.wait_for("migrating shot 1 ")
            lost = next(each for each in job.launchers.values() if "migrating shot 1 " in each.out)
            lost.process.kill()
            self.assertCountEqual([each.wait(job.LONGEST) for each in job.launchers.values()], [0, 0, -signal.SIGKILL], job)
            self.assert_stacked(job, undisturbed(*SMALL[:2], "--shots", 12, *SMALL[4:]))

    def test_a_redone_task_that_could_never_be_stacked_names_the_others_to_redo(self) -> None:
        def survey(*redo: Any) -> LoopbackJob:
            return start(1, *SMALL, "--shot-dir", self.folder / "shots", restarts=1,
                         launch=["--tasks", 3, "--ranks-per-task", 1, "--checkpoint-dir", self.folder / "saved", *redo])
        with survey() as job:
            self.assertEqual(job.finish(), 0, job)
        shutil.rmtree(self.folder / "shots")
        with survey("--redo", 0) as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertIn("add 1,2 to --redo", "".join(job.errors))
        with survey("--redo", "0-2") as job:
            self.assertEqual(job.finish(), 0, job)
            self.assert_stacked(job, undisturbed())

    def test_fewer_tasks_than_shots_are_refused(self) -> None:
        with self.pool(1, 1, "--shots", 3, tasks=2) as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertIn("give halyard run --tasks 3", "".join(job.errors))


class Tutorial(WithFolder):
    def test_its_commands_print_what_it_shows(self) -> None:
        """`...` stands for any lines. Checksums depend on the C library, so they need only agree where the page's do."""
        blocks = re.findall(r"(?ms)^```console\n(.*?)^```", (ROOT / "docs/migration.md").read_text())
        commands = re.findall(r"(?m)^\$ (.*)\n((?:[^$].*\n)*)", "".join(blocks))
        self.assertGreater(len(commands), 3)
        checksums: dict[str, str] = {}
        for command, shown in commands:
            run = subprocess.run(["bash", "-ec", command], cwd=self.folder, text=True, capture_output=True, stdin=subprocess.DEVNULL,
                                 env=os.environ | {"PATH": f"{os.environ['BINARIES']}:{os.environ['PATH']}"},
                                 timeout=LoopbackJob.LONGEST)
            self.assertEqual(run.returncode, 0, run)
            pattern = "".join(r"(.*\n)*" if line == "..." else re.sub("[0-9a-f]{16}", "[0-9a-f]{16}", re.escape(line)) + "\n"
                              for line in shown.splitlines())
            self.assertTrue(re.fullmatch(pattern.replace(r"task\ N", r"task \d+"), run.stdout), run)
            for on_page in re.findall(r"checksum (\w+)", shown):
                for printed in re.findall(r"checksum (\w+)", run.stdout):
                    self.assertEqual(checksums.setdefault(on_page, printed), printed, command)
            for name in re.findall(r"--(?:image|segy) (\S+)", command):
                self.assertGreater((self.folder / name).stat().st_size, 5000)


if __name__ == "__main__":
    unittest.main()
