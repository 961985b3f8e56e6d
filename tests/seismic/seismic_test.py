"""halyard-seismic, as a user runs it."""
import contextlib
import functools
import math
import os
import random
import re
import struct
import tempfile
import time
import unittest
import zlib
from pathlib import Path

from harness import LoopbackJob, program

SMALL = ("--size", "16x4x8", "--steps", 120, "--checkpoint-every", 20)
A_TENTH_DONE = "[##."


class FiniteJob(LoopbackJob):
    def pid_of(self, rank: int) -> int:
        """Looks among the launchers' children first. The job would step on through a search of a crowded machine, and
        might end before its faults."""
        for launcher in self.launchers.values():
            with contextlib.suppress(OSError):
                for children in Path(f"/proc/{launcher.process.pid}/task").glob("*/children"):
                    for pid in children.read_text().split():
                        if f"HALYARD_RANK={rank}".encode() in Path(f"/proc/{pid}/environ").read_bytes().split(b"\0"):
                            return int(pid)
        return super().pid_of(rank)


def start(ranks, *arguments, restarts=0, **more):
    return FiniteJob(["run"], ["-n", ranks, "--restarts", restarts, "--", program("halyard-seismic"), *arguments], **more)


def checksum_of(job):
    assert job.finish() == 0, job
    found = re.fullmatch("checksum ([0-9a-f]{16})", job.lines[-1])
    assert found, job
    return found[1]


def checksum(ranks, *arguments, **more):
    with start(ranks, *arguments, **more) as job:
        return checksum_of(job)


@functools.cache
def undisturbed(*arguments):
    return checksum(2, *arguments)


@functools.cache
def long_run(seconds=6):
    """Arguments for this much processor time on this build, so that a fault finds the job running and the wave alive."""
    def cost(steps):
        before = os.times().children_user
        checksum(1, "--size", "16x4x8", "--steps", steps)
        return os.times().children_user - before

    steps = 50
    while (took := cost(steps)) < 0.5:
        steps *= 2
    steps = max(400, round(steps * seconds / took))
    return "--size", "16x4x8", "--steps", steps, "--dt", 150 / steps


def cut_to(seconds, work, ranks, *arguments, **more):
    """`work`, with no more steps than such a job makes in this time on this machine, as busy as it is now."""
    steps = 50
    while True:
        with start(ranks, *work[:2], "--steps", steps, *arguments, **more) as job:
            job.wait_for(A_TENTH_DONE)
            began = time.monotonic()
            checksum_of(job)
        if (took := time.monotonic() - began) >= 1 or steps >= work[3]:
            break
        steps *= 2
    steps = min(work[3], max(400, round(steps * seconds / took)))
    return *work[:2], "--steps", steps, "--dt", 150 / steps


def write_model(path, lines):
    """`lines` holds, for each inline, its columns of speeds."""
    header = bytearray(b"C 1 Domain: depth".ljust(3600, b"\0"))
    struct.pack_into(">h2xh", header, 3220, len(lines[0][0]), 5)
    path.write_bytes(header + b"".join(struct.pack(f">188xi48x{len(column)}f", number + 1, *column)
                                       for number, line in enumerate(lines) for column in line))


def read_traces(path):
    """The sample interval in seconds, and each trace's offset in metres, first time in seconds, and samples."""
    data = path.read_bytes()
    interval, samples, form = struct.unpack_from(">h2xh2xh", data, 3216)
    assert form == 5
    return interval / 1e6, [(offset, delay / 1e3, values) for offset, delay, *values
                            in struct.iter_unpack(f">36xi68xh130x{samples}f", data[3600:])]


class WithFolder(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))


class Answers(WithFolder):
    def test_the_ranks_shares_add_up_to_the_checksum_of_a_run_that_ends_there(self):
        with start(3, *SMALL, "--checksum-every", 40) as job:
            self.assertEqual(job.finish(), 0, job)
            shares = re.findall(r"share (\w+) of rank \d at step 80$", "\n".join(job.lines), re.MULTILINE)
        self.assertEqual(len(shares), 3)
        self.assertEqual(f"{sum(int(share, 16) for share in shares) % 2**64:016x}", undisturbed(*SMALL[:2], "--steps", 80))

    def test_every_output_is_the_same_on_any_number_of_ranks(self):
        results = set()
        for ranks, paths in (1, "shm"), (2, "tcp"), (7, "shm"), (18, "shm"):
            files = self.folder / f"{ranks}.png", self.folder / f"{ranks}.sgy"
            total = checksum(ranks, *SMALL, "--image", files[0], "--traces", files[1], HALYARD_PATHS=paths)
            results.add((total, *(file.read_bytes() for file in files)))
        self.assertEqual(len(results), 1)

    def test_the_way_that_deep_rows_are_cut_changes_nothing(self):
        deep = "--size", "2x2x220", "--steps", 30, "--noise-sources", 200
        with start(2, *deep, "--blocks", "0x1x1") as job:
            self.assertEqual(checksum_of(job), checksum(2, *deep, "--blocks", "1x1x2"))
            self.assertIn("in 2x1x1 blocks", job.lines[0])

    def test_a_bad_network_changes_nothing(self):
        self.assertEqual(checksum(4, *SMALL, HALYARD_PATHS="tcp", HALYARD_IMPAIR="drop=0.01,dup=0.01,jitter=1ms,seed=7"),
                         undisturbed(*SMALL))

    def test_exchanging_every_second_step_changes_nothing_even_across_a_crash(self):
        noisy = *SMALL, "--noise-sources", 40
        self.assertNotEqual(undisturbed(*noisy), undisturbed(*SMALL))
        self.assertEqual(checksum(8, *noisy, "--exchange-every", 2), undisturbed(*noisy))
        # The checkpoint is of an odd step, which has no exchange.
        self.assertEqual(checksum(8, *noisy[:4], *noisy[6:], "--exchange-every", 2, "--checkpoint-every", 25, "--crash", "3@90",
                                  restarts=1), undisturbed(*noisy))

    def test_the_checksum_follows_the_wavefield(self):
        self.assertNotEqual(checksum(2, *SMALL, "--frequency", 18.001), undisturbed(*SMALL))

    def test_the_picture_shows_a_wave(self):
        checksum(2, *SMALL, "--image", self.folder / "shot.png")
        data = (self.folder / "shot.png").read_bytes()
        self.assertEqual(data[1:4], b"PNG")
        self.assertEqual(struct.unpack_from(">II", data, 16), (720 + 8 + 360, 360))
        self.assertGreater(len(zlib.compress(data)), 10000)

    def test_a_section_and_a_volume_are_read_from_segy(self):
        column = [2000] * 8
        write_model(self.folder / "flat.sgy", [[column] * 16])
        self.assertEqual(checksum(3, *SMALL, "--model", self.folder / "flat.sgy"), checksum(2, *SMALL, "--uniform", 2000))

        # A fast slab along x, beside the line: only if inlines are taken as y does the gather stay symmetrical.
        write_model(self.folder / "slab.sgy", [[[speed] * 8] * 17 for speed in (3000, 2000, 2000, 2000, 2000)])
        with start(3, *SMALL, "--model", self.folder / "slab.sgy", "--traces", self.folder / "out.sgy") as job:
            self.assertNotEqual(checksum_of(job), checksum(2, "--size", "17x5x8", *SMALL[2:], "--uniform", 2000))
            self.assertIn("17x5x8 cells", job.lines[0])
        traces = [samples for _, _, samples in read_traces(self.folder / "out.sgy")[1]]
        self.assertEqual(traces, traces[::-1])


class MpiTwin(unittest.TestCase):
    def test_it_has_the_same_checksum_and_reports_its_rate(self):
        arguments = *SMALL, "--noise-sources", 40
        for ranks, hosts in (1, 1), (12, 1), (8, 2):
            with LoopbackJob(["run"], ["-n", ranks, "--", program("seismic-mpi"), *arguments, "--time-from", 20], hosts=hosts,
                             UCX_TLS="sm,self") as job:
                self.assertEqual(checksum_of(job), undisturbed(*arguments))
                self.assertRegex(job.lines[-2], r"^[\d.]+ steps/s from step 20$")


class Physics(WithFolder):
    def test_the_wave_in_a_uniform_medium_is_the_analytic_one_and_does_not_come_back(self):
        speed = 2000
        checksum(4, "--uniform", speed, "--size", "61x21x21", "--dt", 1, "--steps", 640, "--traces", self.folder / "u.sgy")
        interval, traces = read_traces(self.folder / "u.sgy")
        self.assertEqual([offset for offset, _, _ in traces], list(range(-300, 301, 10)))
        for offset, first, samples in traces:
            if abs(offset) < 50:
                continue
            peak = max(samples)
            arrival = samples.index(peak)
            self.assertAlmostEqual(first + arrival * interval, abs(offset) / speed, delta=1.5 * interval, msg=offset)
            self.assertAlmostEqual(peak * 4 * math.pi * abs(offset), 1, delta=0.1, msg=offset)
            self.assertLess(max(map(abs, samples[arrival + 120:])), 0.05 * peak, offset)


class Complaints(WithFolder):
    def assert_refused(self, words, *arguments, ranks=3):
        with start(ranks, *arguments, restarts=1) as job:
            self.assertNotEqual(job.finish(), 0, job)
            ours = [line for line in job.errors if line.startswith("halyard-seismic:")]
            self.assertEqual((len(ours), job.lines), (1, []), job)
            self.assertIn(words, ours[0])

    def test_a_missing_model(self):
        self.assert_refused("none.sgy: No such file", "--model", self.folder / "none.sgy")

    def test_malformed_models(self):
        path = self.folder / "bad.sgy"
        column = [2000] * 8
        write_model(path, [[column] * 4])
        whole = path.read_bytes()
        for words, data in (("too short", b"hello"), ("floats", random.Random(1).randbytes(9000)),
                            ("whole number of traces", whole[:-5]), ("whole number of traces", whole[:3600])):
            path.write_bytes(data)
            self.assert_refused(words, "--model", path)
        for words, lines in (("no speed of sound", [[column, [math.nan] * 8]]), ("no speed of sound", [[column, [1.5] * 8]]),
                             ("differ in length", [[column] * 4, [column] * 2, [column] * 2])):
            write_model(path, lines)
            self.assert_refused(words, "--model", path)

    def test_an_unstable_time_step(self):
        self.assert_refused("unstable at 4000 m/s in cells of 10 m; use --dt 1.12 or less", "--dt", 1.2)

    def test_a_grid_too_small_for_the_ranks(self):
        self.assert_refused("too small", "--size", "2x2x2", ranks=13)

    def test_shots_that_do_not_divide_the_ranks(self):
        self.assert_refused("shared equally", "--shots", 2)

    def test_an_output_that_cannot_be_written(self):
        self.assert_refused("cannot write", "--image", self.folder / "none" / "shot.png")

    def test_a_crash_that_could_never_happen(self):
        for crash in "3@1", "1@99999", "1", "1@2x":
            self.assert_refused("with a rank below 3", "--crash", crash)

    def test_an_unknown_option(self):
        self.assert_refused("--step", "--step", 5)


class Crashes(WithFolder):
    def test_a_crash_rolls_back_and_changes_no_output(self):
        def outputs(name, *crash):
            files = self.folder / f"{name}.png", self.folder / f"{name}.sgy"
            with start(4, *SMALL, "--image", files[0], "--traces", files[1], *crash, restarts=1) as job:
                return checksum_of(job), job.count("checkpoint of step 60"), [file.read_bytes() for file in files]

        total, _, files = outputs("calm")
        self.assertEqual(outputs("crash", "--crash", "0@70"), (total, 1, files))

    def test_checkpoints_that_are_compressed_for_other_hosts_change_nothing(self) -> None:
        with start(2, *SMALL, "--crash", "1@50", "0@90", restarts=2, hosts=2) as job:
            self.assertEqual(checksum_of(job), undisturbed(*SMALL))
            self.assertEqual([job.count(f"back at the checkpoint of step {step}") for step in (40, 80)], [1, 1], job)

    def test_a_crash_before_the_first_checkpoint_starts_again(self):
        with start(4, *SMALL, "--crash", "2@10", restarts=1) as job:
            self.assertEqual(checksum_of(job), undisturbed(*SMALL))
            self.assertEqual(job.count("starting again"), 1, job)

    def test_a_lost_copy_is_made_again_before_the_next_checkpoint(self):
        with start(4, *SMALL, "--crash", "2@63", "--crash", "1@75", restarts=2, HALYARD_PATHS="tcp") as job:
            self.assertEqual(checksum_of(job), undisturbed(*SMALL))
            self.assertEqual(job.count("checkpoint of step 60"), 2, job)

    def test_a_failure_in_one_shot_changes_no_shot(self):
        def checksums(job):
            self.assertEqual(job.finish(), 0, job)
            return {line for line in job.lines if "checksum" in line}  # a shot that had finished prints its own again

        with start(3, *SMALL, "--shots", 3) as calm, start(6, *SMALL, "--shots", 3, "--crash", "3@50", restarts=1) as job:
            self.assertEqual(checksums(job), checksums(calm))
            self.assertEqual(len({line.split()[-1] for line in checksums(job)}), 3)
            self.assertCountEqual([line[:6] for line in job.lines if "recovered" in line], ["shot 1", "shot 2", "shot 3"])

    def test_interleaved_shots_give_the_same_outputs_across_a_crash(self):
        def outputs(name, *more):
            with start(6, *SMALL[:4], "--checkpoint-every", 25, "--noise-sources", 9, "--shots", 2,
                       "--traces", self.folder / f"{name}.sgy", *more, restarts=1) as job:
                self.assertEqual(job.finish(), 0, job)
                self.assertEqual(job.count("checkpoint of step 75"), 2 if more else 0, job)
                return (sorted(line for line in job.lines if "checksum" in line),
                        [(self.folder / f"{name}-{shot}.sgy").read_bytes() for shot in (1, 2)])

        wanted = outputs("apart")
        for every in 1, 2:
            self.assertEqual(outputs(every, "--interleave", "--crash", "4@90", "--exchange-every", every), wanted)

    def test_interleaved_shots_resume_on_any_number_of_ranks(self):
        def results(ranks, resumptions):
            with start(ranks, *SMALL, "--shots", 2, "--interleave", "--checkpoint-dir", self.folder) as job:
                self.assertEqual((job.finish(), job.count("resumed at step")), (0, resumptions), job)
                return sorted(line for line in job.lines if "checksum" in line)

        self.assertEqual(results(2, 0), results(3, 2))


class SetUp(unittest.TestCase):
    def test_a_crash_during_it_changes_no_shot(self):
        def checksums(**more):
            with start(6, *SMALL, "--shots", 2, restarts=1, **more) as job:
                self.assertEqual(job.finish(), 0, job)
                return sorted(line for line in job.lines if "checksum" in line), job.count("recovered")

        self.assertEqual(checksums(LD_PRELOAD=program("../lib/libcrasher.so")), (checksums()[0], 2))


class Faults(unittest.TestCase):
    """These come from outside, at no particular point in a step."""

    def test_a_paused_rank_is_replaced(self):
        with start(4, *long_run(), "--checkpoint-every", 20, restarts=1) as job:
            job.wait_for(A_TENTH_DONE)
            job.pause(1)
            self.assertEqual(checksum_of(job), undisturbed(*long_run()))
            self.assertEqual(job.count("back at the checkpoint"), 1, job)

    def test_losing_most_of_the_ranks_loses_no_checkpoint(self):
        with start(5, *long_run(), "--checkpoint-every", 20, restarts=3) as job:
            job.wait_for(A_TENTH_DONE)
            job.kill(1, 2, 3)
            self.assertEqual(checksum_of(job), undisturbed(*long_run()))
            self.assertEqual(job.count("starting again"), 0, job)

    def test_losing_all_of_a_hosts_ranks_loses_no_checkpoint(self):
        with start(5, *long_run(), "--checkpoint-every", 20, restarts=2, hosts=3) as job:
            job.wait_for(A_TENTH_DONE)
            job.kill(2, 3)
            self.assertEqual(checksum_of(job), undisturbed(*long_run()))
            self.assertEqual(job.count("starting again"), 0, job)


class Resuming(WithFolder):
    def test_a_job_that_was_killed_resumes_from_its_directory(self):
        work = *long_run(), "--checkpoint-dir", self.folder
        with start(4, *work, "--checkpoint-every", 20) as job:
            job.wait_for("[########.")
            job.kill(*range(4))
            self.assertNotEqual(job.finish(), 0, job)
        with start(4, *work) as job:
            self.assertEqual(checksum_of(job), undisturbed(*long_run()))
            self.assertGreater(int(re.search(r"^resumed at step (\d+)$", job.output(), re.M)[1]), long_run()[3] // 4)

    def test_it_does_not_start_again_over_files_that_it_cannot_use(self):
        checksum(2, *SMALL, "--checkpoint-dir", self.folder)
        for path in self.folder.glob("*/members/1/*.part"):
            path.unlink()
        before = set(self.folder.glob("**/*.part"))
        with start(2, *SMALL, "--checkpoint-dir", self.folder) as job:
            self.assertEqual((job.finish(), job.count("checksum")), (2, 0), job)
            self.assertIn("are missing or damaged", "".join(job.errors))
        self.assertEqual(set(self.folder.glob("**/*.part")), before)

    def test_the_checkpoints_of_another_model_or_ghost_width_are_refused(self):
        checksum(4, *SMALL, "--checkpoint-dir", self.folder)
        for words, ranks, more in ("this run is of", 4, ["--frequency", 17]), ("group of 4 ranks", 2, ["--exchange-every", 2]):
            with start(ranks, *SMALL, "--checkpoint-dir", self.folder, *more, restarts=1) as job:
                self.assertNotEqual(job.finish(), 0, job)
                ours = [line for line in job.errors if line.startswith("halyard-seismic:")]
                self.assertEqual((len(ours), job.count("checksum")), (1, 0), job)
                self.assertRegex(ours[0], f"{self.folder}/shot-1.checkpoints/.*{words}")


class KillsDuringCheckpoints(unittest.TestCase):
    def test_they_do_no_harm(self):
        # With a checkpoint at every step, that is where most of the time goes, and a shorter run lasts as long.
        dice = random.Random(7)
        for paths in "shm", "tcp":
            work = cut_to(40, long_run(seconds=1.5), 4, "--checkpoint-every", 1, HALYARD_PATHS=paths)
            with start(4, *work, "--checkpoint-every", 1, restarts=24, HALYARD_PATHS=paths) as job:
                job.wait_for(A_TENTH_DONE)
                for kill in range(24):
                    time.sleep(dice.uniform(0, 0.01))
                    job.kill(dice.randrange(4))
                    job.wait_for("recovered", kill + 1)
                self.assertEqual(checksum_of(job), undisturbed(*work))
                self.assertEqual(job.count("starting again"), 0, job)


if __name__ == "__main__":
    unittest.main()
