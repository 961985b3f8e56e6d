"""Jobs that resume on other numbers of ranks and hosts, and what can be read from their checkpoints."""
import functools
import os
import re
import shutil
import subprocess
import tempfile
import textwrap
import unittest
from pathlib import Path

from harness import Job, LoopbackJob, program, test_program

PYTHON = os.environ.get("PYTHON")
ENVIRONMENT = {"PYTHONPATH": str(Path(os.environ["BINARIES"]).parent / "python"), "PYTHONDONTWRITEBYTECODE": "1",
               "HALYARD_MOVE_SLOW_HOSTS": "off"}
SEISMIC = program("halyard-seismic"), "--size", "16x4x8", "--steps", 60, "--checkpoint-every", 7
COMPRESSIBLE = """
import sys, halyard, numpy as np
halyard.init(resilient=True)
grid = halyard.Grid((96, 600))
u = grid.zeros(0, dtype=np.float64)
field = grid.add_field(u, 0)
grid.commit()
u[...] = np.arange(96 * 600.).reshape(96, 600)[grid.block.slices]
checkpoint = halyard.Checkpoint({"u": u}, interval_steps=1)
checkpoint.mark_field("u", field)
if int(sys.argv[1]):
    checkpoint.add_functions("notes", lambda: bytes(int(sys.argv[1])), lambda data: None)
checkpoint.run(lambda first: [checkpoint.step(step) for step in range(first, 3)])
"""


def run(ranks, *command, hosts=1, disks=None, restarts=0, success=True):
    """`disks` has each host's --checkpoint-dir. Returns all that the job has printed."""
    same_work = {} if command[0] == SEISMIC[0] else {"HALYARD_SAME_WORK": "on"}  # the others have no description
    with Job(hosts, ranks, environment=ENVIRONMENT | same_work) as job:
        for host in range(hosts):
            job.start(host, None, ["run", "-n", ranks, "--restarts", restarts, *(job.host_arguments(host) if hosts > 1 else []),
                                   *(["--checkpoint-dir", disks[host]] if disks and disks[host] else []), "--", *command])
        job.await_exit(LoopbackJob.LONGEST, success)
        return str(job)


def checksums(output):
    return sorted(re.findall(r"checksum (\w+)", output)) or output


def waves(ranks, options=None, **given):
    words = [f"{name}={str(value) if isinstance(value, Path) else value!r}" for name, value in given.items()]
    return run(ranks, PYTHON, Path(__file__).with_name("waves.py"), *words, **options or {})


@functools.cache
def calm(**given):
    return checksums(waves(1, **given))


class Test(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.saved = self.folder / "saved"

    def parts(self):
        return {path: path.read_bytes() for path in self.folder.rglob("*.part")}


class Seismic(Test):
    def crash_and_resume(self, *jobs, more=(), disks=None):
        """Each job but the last is killed at a later step. The files of traces and pictures must be the same too."""
        def results(name):
            return "--traces", self.folder / f"{name}.segy", "--image", self.folder / f"{name}.png"

        expected = checksums(run(2, *SEISMIC, *more, *results("calm")))
        command = *SEISMIC, *more, *([] if disks else ["--checkpoint-dir", self.saved])
        for turn, (ranks, hosts) in enumerate(jobs):
            is_last = turn == len(jobs) - 1
            said = run(ranks, *command, *(results("resumed") if is_last else ["--crash", f"0@{22 + 14 * turn}"]), hosts=hosts,
                       disks=disks, success=is_last)
            self.assertTrue(turn == 0 or f"resumed at step {7 + 14 * turn}" in said, said)
        self.assertEqual(checksums(said), expected)
        for file in (files := list(self.folder.glob("calm*"))):
            self.assertEqual(file.with_name(file.name.replace("calm", "resumed")).read_bytes(), file.read_bytes())
        self.assertGreaterEqual(len(files), 2)

    def test_it_goes_on_with_fewer_ranks_and_with_more(self):
        self.crash_and_resume((4, 2), (3, 1), (6, 3))

    def test_so_it_does_between_two_exchanges_and_with_interleaved_shots(self):
        self.crash_and_resume((4, 1), (6, 1), (2, 1), more=("--exchange-every", 2, "--shots", 2, "--interleave"))


class SeismicOnLocalDisks(Test):
    crash_and_resume = Seismic.crash_and_resume

    def test_it_goes_on_without_one_of_four_machines_and_then_with_its_first_size_again(self):
        self.crash_and_resume((4, 4), (3, 3), (4, 3), disks=[self.folder / name for name in "abcd"])

    def test_a_failure_before_its_first_save_takes_it_back_to_the_larger_jobs_checkpoint(self):
        disks = [self.folder / name for name in "ab"]
        run(6, *SEISMIC, "--crash", "0@22", hosts=2, disks=disks, success=False)
        said = run(2, *SEISMIC, "--crash", "1@24", "0@30", hosts=2, disks=disks, restarts=2)
        self.assertRegex(said, "(?s)resumed at step 21.*checkpoint of step 21.*checkpoint of step 28")
        self.assertEqual(checksums(said), checksums(run(1, *SEISMIC)))


class FromFortran(Test):
    def test_levels_that_swap_by_their_pointers_keep_their_roles_and_their_padding(self):
        (self.folder / "calm").mkdir()
        expected = checksums(run(1, test_program("fields_swapping"), self.folder / "calm", 17))
        for ranks, steps, first in (4, 4, 0), (3, 10, 3), (2, 17, 9):
            self.assertIn(f"from {first} ", said := run(ranks, test_program("fields_swapping"), self.folder, steps))
        self.assertEqual(checksums(said), expected)


class FromPython(Test):
    def test_other_sizes_orders_and_cuts_give_the_same_bits_and_the_old_files_go(self):
        waves(6, directory=self.saved, steps=5, ghost=2)
        for ranks, steps, more in (4, 9, {"order": "F"}), (4, 13, {"blocks": (4, 1, 1)}), (1, 17, {}), (3, 25, {}):
            said = waves(ranks, directory=self.saved, steps=steps, ghost=2, **more)
            self.assertIn(f"from {(steps - 5) // 4 * 4 if steps < 25 else 16} checksum {calm(steps=steps, ghost=2)[0]}", said)
        self.assertEqual(len(self.parts()), 2 * 3)

    def test_the_same_ranks_resume_on_fewer_hosts(self):
        disks = [self.saved] * 4
        waves(8, {"hosts": 4, "disks": disks}, steps=5, shape=(24, 24))
        said = waves(8, {"hosts": 3, "disks": disks}, steps=9, shape=(24, 24))
        self.assertIn(f"from 4 checksum {calm(steps=9, shape=(24, 24))[0]}", said)
        said = waves(2, {"hosts": 2, "disks": disks}, steps=13, shape=(24, 24))
        self.assertIn(f"from 8 checksum {calm(steps=13, shape=(24, 24))[0]}", said)

    def test_a_damaged_part_of_another_size_of_job_gives_way_to_the_checkpoint_before(self):
        waves(2, directory=self.saved, steps=5)
        waves(5, directory=self.saved, steps=9)
        with open(next(self.saved.glob("*/members/4/*-step-8.part")), "r+b") as file:
            file.seek(-9, os.SEEK_END)
            file.write(b"damage")
        said = waves(3, directory=self.saved)
        self.assertIn(f"from 4 checksum {calm()[0]}", said)
        self.assertIn("step 8", said)

    def test_what_is_held_alike_may_be_marked_after_the_refusal(self):
        waves(3, directory=self.saved, steps=5, odd="late mark")
        self.assertIn("'time: float64[1]' is neither", waves(2, {"success": False}, directory=self.saved, odd="late mark"))
        self.assertIn(f"from 4 checksum {calm()[0]}", waves(2, directory=self.saved))

    def test_a_smaller_group_needs_a_name(self):
        for name in "named", None:
            waves(4, directory=self.saved, steps=5, odd="subgroup", name=name)
            said = waves(3, {"success": name is not None}, directory=self.saved, odd="subgroup", name=name)
            self.assertIn(f"from 4 checksum {calm()[0]}" if name else "no name of its own", said)


class Refusals(Test):
    def test_each_names_its_entry_and_leaves_the_files(self):
        for first, second, words in (({"odd": "unmarked"}, {"odd": "unmarked"}, "'counts: float64[3]' is neither a grid's field"),
                                     ({"odd": "extra"}, {}, "'counts: float64[3]' was saved, and is not kept here"),
                                     ({"odd": "unlike"}, {}, "members 0 and 1 did not hold 'time: float64[1]' alike"),
                                     ({}, {"shape": (14, 11, 10)}, "'u[0]: float64' is of a grid of 14x11x9 cells"),
                                     ({}, {"ghost": 2}, "'u[0]: float64' has another mark, type or width of ghost cells")):
            with self.subTest(words):
                shutil.rmtree(self.saved, ignore_errors=True)
                waves(3, directory=self.saved, steps=5, **first)
                before = self.parts()
                said = waves(2, {"success": False}, directory=self.saved, **second)
                self.assertIn(words, said)
                self.assertNotIn("checksum", said)
                self.assertEqual(self.parts(), before)

    def test_so_it_is_on_the_launchers_disks(self):
        options = {"disks": [self.saved]}
        waves(3, options, steps=5, odd="extra")
        self.assertIn("'counts: float64[3]' was saved, and is not kept", waves(2, options | {"success": False}, odd=None))
        self.assertIn(f"from 4 checksum {calm()[0]}", waves(3, options, odd="extra"))

    def test_a_job_of_another_size_moves_no_file(self) -> None:
        def files() -> dict[tuple[Path, str], bytes]:
            """Each job gives a disk's folder its own name."""
            return {(disk, path.name): path.read_bytes() for disk in disks for path in disk.rglob("*") if path.is_file()}

        disks = [self.folder / name for name in "abc"]
        waves(3, {"hosts": 3, "disks": disks}, steps=5, odd="unmarked")
        before = files()
        for ranks, hosts in (5, 3), (2, 2):
            said = waves(ranks, {"hosts": hosts, "disks": disks, "success": False}, odd="unmarked")
            self.assertIn("'counts: float64[3]' is neither a grid's field", said)
            self.assertCountEqual(files(), before)
            self.assertTrue(files() == before, "a file has been rewritten")
        self.assertIn(f"from 4 checksum {calm()[0]}", waves(3, {"hosts": 3, "disks": disks}, odd="unmarked"))


class Groups(Test):
    """Each team of so many ranks has the whole model. The last team's may be spoilt."""
    PROGRAM = textwrap.dedent("""
        import sys, numpy as np, halyard
        halyard.init()
        directory, size, spoilt = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
        first = halyard.rank() // size * size
        team = halyard.Group(range(first, min(first + size, halyard.size())))
        grid = halyard.Grid((14, 9), group=team)
        model = grid.zeros(ghost=1)
        field = grid.add_field(model, ghost=1)
        whole = np.arange(14 * 9.0).reshape(14, 9)
        checkpoint = halyard.Checkpoint({"model": model}, directory=directory or None)
        checkpoint.mark_field_alike("model", field)
        def work(step):
            if step == 0:
                field.scatter(whole)
                model[1, 1] += spoilt * (halyard.rank() == halyard.size() - 1)
                checkpoint.save(1)
            elif (found := field.gather(root=0)) is not None:
                print("resumed", (found == whole).all())
        checkpoint.run(work)
    """)

    def teams(self, ranks, size, spoilt=0, **keywords):
        return run(ranks, PYTHON, "-c", self.PROGRAM, "" if "disks" in keywords else self.saved, size, spoilt, **keywords)

    def test_a_field_that_every_group_holds_alike_goes_to_other_groups(self):
        for where in {}, {"disks": [self.folder / "disk"]}:
            self.teams(5, 2, **where)
            self.assertEqual(self.teams(6, 3, **where).count("resumed True"), 2)
            self.assertEqual(self.teams(5, 4, **where).count("resumed True"), 2)

    def test_it_is_refused_if_they_did_not(self):
        self.teams(6, 2, spoilt=1)
        self.assertIn("its groups did not hold 'model", self.teams(3, 3, success=False))


class Exports(Test):
    def check(self, text):
        script = "import halyard, numpy as np, sys\nfrom numpy.testing import assert_array_equal as equal\n" + textwrap.dedent(text)
        done = subprocess.run([PYTHON, "-c", script], cwd=self.folder, env=os.environ | ENVIRONMENT, capture_output=True, text=True)
        self.assertEqual(done.returncode, 0, done.stderr)

    def export(self, *words, status=0):
        done = subprocess.run([program("halyard"), "checkpoint", "export", *words], cwd=self.folder, capture_output=True, text=True)
        self.assertEqual(done.returncode != 0, status != 0, done.stderr)
        return done.stderr

    def test_the_command_and_the_reader_give_what_a_gather_gave(self):
        waves(1, directory=self.folder / "unused", steps=8, odd="keep")
        waves(6, directory=self.saved, steps=9, order="F")
        waves(4, {"disks": [self.folder / "disk"]}, steps=9)
        for directory in "saved", "disk":
            self.export(directory, "total", "total.npy")
            self.check(f"""
                expected = np.load("results.npz")
                equal(np.load("total.npy"), expected["total"])
                for name, whole in ("u", expected["now"]), ("pair/1", expected["pair"]):
                    field = halyard.SavedField("{directory}", name)
                    assert (field.step, field.shape, field.dtype) == (8, whole.shape, whole.dtype)
                    equal(np.asarray(field), whole)
                    for index in np.s_[3, -1, 2], np.s_[2:9:3], np.s_[..., 1], np.s_[::-2, 4, ...], np.s_[5:5], np.s_[:, 9:1:-3, -4:]:
                        assert field[index].shape == whole[index].shape
                        equal(field[index], whole[index])
                    for index in 14, (0,) * 5:
                        np.testing.assert_raises(IndexError, field.__getitem__, index)
                assert halyard.SavedField("{directory}", "u", step=4).step == 4
                np.testing.assert_raises_regex(halyard.NoCheckpoint, "no field 'v'", halyard.SavedField, "{directory}", "v")
                """)

    def test_parts_that_a_host_without_a_disk_has_compressed_are_exported(self):
        # With a tail, a compressed part may be longer than a plain one without.
        for tail in 0, 400000:
            disk = self.folder / f"disk-{tail}"
            run(2, PYTHON, "-c", COMPRESSIBLE, tail, hosts=2, disks=[disk, None])
            sizes = [path.stat().st_size - tail for path in disk.rglob("*")]
            self.assertTrue(any(20000 < size < 100000 for size in sizes), sizes)  # a block has 230,400 bytes
            self.export(disk, "u", "u.npy")
            self.check("equal(np.load('u.npy'), np.arange(96 * 600.).reshape(96, 600))")

    def test_what_cannot_be_exported_is_named_and_the_older_file_stays(self):
        waves(3, directory=self.saved, steps=9)
        (self.folder / "u.npy").write_text("older")
        with open(next(self.saved.glob("*/members/2/*-step-8.part")), "r+b") as file:
            file.seek(-9, os.SEEK_END)
            file.write(b"damage")
        for words, cause in ((["saved", "u"], "member 2's part of step 8 of 'group-0' is missing or damaged"),
                             (["saved", "time"], "no field 'time'; it has 'pair/0', 'pair/1', 'total', 'u', 'u[0]'"),
                             (["--step=5", "saved", "u"], "holds no such checkpoint"),
                             (["--name=waves", "saved", "u"], "its objects are 'group-0'"),
                             (["--cells=0:15", "saved", "u"], "--cells is '0:15'"),
                             (["absent", "u"], "cannot read the checkpoint directory absent")):
            self.assertIn(cause, self.export(*words, "u.npy", status=1))
        self.assertEqual([(path.name, path.read_text()) for path in self.folder.glob("u.npy*")], [("u.npy", "older")])
        self.export("--step=4", "saved", "u", "u.npy")


if __name__ == "__main__":
    unittest.main()
