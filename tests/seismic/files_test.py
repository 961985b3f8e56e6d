"""What halyard-seismic reads and writes."""
import itertools
import math
import os
import stat
import struct
import subprocess
import threading
import unittest

from harness import LoopbackJob as Job, program
from seismic_test import WithFolder, checksum, checksum_of, read_traces, start

X, Y, Z = 9, 4, 7
STEPS = ("--steps", 60, "--frequency", 12)


def speed(x, y, z):
    """Differs along every axis, and is exact as a float in km/s too."""
    return 2000 + 125 * x + 250 * y + 375 * (z // 2)


def write_segy(path, *, inline=189, crossline=193, order="inline", scale=1, interval=0, feet=False, step=None, width=Y,
               speed=speed):
    """`step` is the distance between traces along x and y, in the file's unit. Its grid is rotated."""
    header = bytearray(3600)
    struct.pack_into(">H2xh2xh", header, 3216, interval, Z, 5)
    struct.pack_into(">h", header, 3254, 2 if feet else 0)
    places = sorted(itertools.product(range(X), range(width)), key={
        "inline": lambda place: place[::-1], "crossline": lambda place: place,
        "descending": lambda place: (-place[1], -place[0])}[order])
    traces = []
    for x, y in places:
        trace = bytearray(240)
        for byte, number in (inline, 100 + 2 * y), (crossline, 500 + x):
            if byte:
                struct.pack_into(">i", trace, byte - 1, number)
        if step:
            along, across = x * step[0], y * step[1]
            struct.pack_into(">h", trace, 70, -100)
            struct.pack_into(">ii", trace, 180, round(7e6 + 60 * along - 80 * across), round(80 * along + 60 * across))
        traces.append(trace + struct.pack(f">{Z}f", *(scale * speed(x, y, z) for z in range(Z))))
    path.write_bytes(header + b"".join(traces))
    return path


def write_raw(path, order="zxy", endian="<", scale=1, width=Y):
    ranges = {"x": range(X), "y": range(width), "z": range(Z)}
    cells = (dict(zip(order[::-1], cell)) for cell in itertools.product(*(ranges[axis] for axis in order[::-1])))
    path.write_bytes(b"".join(struct.pack(endian + "f", scale * speed(**cell)) for cell in cells))
    return path


class WithModel(WithFolder):
    def segy(self, **how):
        return "--model", write_segy(self.folder / "model.sgy", **how)

    def outcome(self, *arguments):
        """The line that describes the run, and its checksum."""
        with start(1, *STEPS, *arguments) as job:
            total = checksum_of(job)
            return job.lines[0], total

    def assert_refused(self, words, *arguments):
        with start(1, *STEPS, *arguments) as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertIn(words, "\n".join(job.errors))
            self.assertEqual(job.count("checksum"), 0, job)


class Models(WithModel):
    def test_every_form_of_one_model_gives_the_same_run(self):
        wanted = self.outcome(*self.segy())
        self.assertIn("9x4x7 cells of 10 m in 1x1x1 blocks, 2000 to 4875 m/s", wanted[0])
        for how, options in (({"order": "crossline"}, []), ({"order": "descending"}, []), ({"scale": 0.001}, []),
                             ({"order": "crossline", "crossline": None}, []), ({"inline": 9}, []),
                             ({"inline": 9, "crossline": 21}, ["--inline-byte", 9, "--crossline-byte", 21]),
                             ({"inline": 223, "crossline": None}, ["--inline-byte", 223])):
            self.assertEqual(self.outcome(*self.segy(**how), *options), wanted, how)
        for how, options in (({}, []), ({"scale": 0.001}, []), ({"order": "xyz"}, ["--raw-order", "xyz"]),
                             ({"endian": ">"}, ["--model-format", "raw-big-endian"])):
            path = write_raw(self.folder / "model.bin", **how)
            self.assertEqual(self.outcome("--model", path, "--size", "9x4x7", *options), wanted, how)

    def test_every_form_of_one_section_gives_the_same_run(self):
        size = "--size", "9x3x7"
        wanted = self.outcome(*size, *self.segy(width=1))
        self.assertIn("9x3x7 cells", wanted[0])
        for how, options in (({"inline": None, "crossline": 21}, []), ({"inline": 193, "crossline": 189}, []),
                             ({"inline": None, "crossline": None}, ["--section"])):
            self.assertEqual(self.outcome(*size, *self.segy(width=1, **how), *options), wanted, how)
        self.assertEqual(self.outcome(*size, "--model", write_raw(self.folder / "line.f32", width=1)), wanted)

    def test_a_volume_is_never_taken_for_a_section(self):
        for crossline, order in itertools.product((None, 21), ("inline", "crossline")):
            self.assert_refused("byte 9 suggest a 3-D volume", *self.segy(inline=9, crossline=crossline, order=order))
        self.assert_refused("no line or CDP numbers", *self.segy(inline=None, crossline=None))
        # Only its coordinates give this one away.
        self.assert_refused("not evenly spaced on a straight line", *self.segy(inline=None, crossline=None, step=(11, 13)), "--section")

    def test_the_headers_give_the_spacing(self):
        wanted = self.outcome(*self.segy(), "--spacing", "12.5x15", "--depth-spacing", 5)
        self.assertIn("cells of 12.5x15x5 m", wanted[0])
        for interval in 5, 5000:
            self.assertEqual(self.outcome(*self.segy(interval=interval, step=(12.5, 15))), wanted)
        self.assert_refused("--depth-spacing", *self.segy(interval=125))
        self.assertIn("10x10x12.5 m", self.outcome(*self.segy(interval=125), "--depth-spacing", 12.5)[0])

    def test_feet_are_converted(self):
        line, _ = self.outcome(*self.segy(feet=True, scale=1 / 0.3048, interval=25000, step=(50, 50)))
        self.assertIn("cells of 15.24x15.24x7.62 m in 1x1x1 blocks, 2000 to 4875 m/s", line)
        self.assert_refused("--speed-unit ft/s", *self.segy(scale=1 / 0.3048))
        self.assertIn("2000 to 4875 m/s", self.outcome(*self.segy(scale=1 / 0.3048), "--speed-unit", "ft/s")[0])

    def test_a_raw_file_must_have_its_size(self):
        path = write_raw(self.folder / "model.bin")
        self.assert_refused("needs --size", "--model", path)
        self.assert_refused("has 1008 bytes", "--model", path, "--size", "9x5x7")

    def test_a_coarse_grid_draws_a_warning(self):
        for frequency, warnings in (18, 0), (40, 1):
            with start(2, "--size", "8x4x8", "--steps", 5, "--frequency", frequency) as job:
                checksum_of(job)
                self.assertEqual(sum("too coarse" in line for line in job.errors), warnings, job)


class Positions(WithModel):
    def test_arrivals_in_flat_cells_are_the_analytic_ones_along_every_axis(self):
        source, receivers = (60, 60, 60), [(180, 60, 60), (60, 180, 60), (60, 60, 180), (120, 144, 150)]
        (self.folder / "receivers").write_text("# x y z\n" + "".join("%d %d %d\n" % place for place in receivers))
        checksum(4, "--uniform", 2000, "--size", "20x17x32", "--spacing", "10x12", "--depth-spacing", 6, "--dt", 1,
                 "--steps", 170, "--source", "60,60,60", "--receivers", self.folder / "receivers",
                 "--traces", self.folder / "out.sgy", "--image", self.folder / "out.png")
        interval, traces = read_traces(self.folder / "out.sgy")
        self.assertEqual([offset for offset, _, _ in traces], [120, 120, 0, 103])
        for place, (_, first, samples) in zip(receivers, traces):
            distance, peak = math.dist(source, place), max(samples)
            self.assertAlmostEqual(first + samples.index(peak) * interval, distance / 2000, delta=1.5 * interval)
            self.assertAlmostEqual(peak * 4 * math.pi * distance, 1, delta=0.1, msg=place)

    def test_a_position_outside_the_model_is_refused(self):
        self.assert_refused("depth runs from 0 to 70 m", "--size", "8x4x8", "--source", "0,0,80")
        self.assert_refused("not three numbers", "--source", "10,20")


class Outputs(WithModel):
    def test_an_input_is_never_an_output(self):
        option, model = self.segy()
        before = model.read_bytes()
        (self.folder / "link").symlink_to(model)
        for name in model, self.folder / "link":
            self.assert_refused("would destroy the input", option, model, "--traces", name, "--overwrite")
        self.assertEqual(model.read_bytes(), before)

    def test_only_the_programs_own_results_are_replaced_unasked(self):
        for option in "--image", "--traces":
            path = self.folder / option[2:]
            path.write_text("a year's work")
            self.assert_refused("did not write it", *self.segy(), option, path)
            self.assertEqual(path.read_text(), "a year's work")
            self.outcome(*self.segy(), option, path, "--overwrite")
            first = path.read_bytes()
            self.outcome(*self.segy(scale=1.1), option, path)
            self.assertNotEqual(path.read_bytes(), first)

    def test_a_pipe_is_written_to_and_stays(self):
        os.mkfifo(pipe := self.folder / "pipe")
        received = []
        reader = threading.Thread(target=lambda: received.append(pipe.read_bytes()), daemon=True)
        reader.start()
        self.outcome(*self.segy(), "--traces", pipe)
        reader.join()
        self.assertEqual(len(received[0]), 3600 + X * (240 + 4 * 60))
        self.assertTrue(stat.S_ISFIFO(pipe.stat().st_mode))

    def test_a_failed_write_leaves_what_was_there(self):
        if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8k", "tmpfs", self.folder], capture_output=True).returncode:
            self.skipTest("it needs to mount a small file system")
        self.addCleanup(subprocess.run, ["umount", self.folder])
        for option in "--image", "--traces":
            (path := self.folder / "result").write_text("yesterday's")
            self.assert_refused("No space left", "--size", "16x4x8", option, path, "--overwrite")
            self.assertEqual([(file, file.read_text()) for file in self.folder.iterdir()], [(path, "yesterday's")])


class DifferingModels(WithModel):
    """Ranks read model.sgy, or other.sgy if the shell condition holds."""

    def assert_job_fails(self, condition, *arguments, ranks=4, **other):
        self.segy()
        write_segy(self.folder / "other.sgy", **other)
        script = f'cd {self.folder}; file=model.sgy; if {condition}; then file=other.sgy; fi; exec "$@" --model $file'
        with Job(["run"], ["-n", ranks, "--restarts", 2, "--", "sh", "-c", script, "sh", program("halyard-seismic"),
                           *STEPS, "--checkpoint-every", 20, *arguments]) as job:
            self.assertNotEqual(job.finish(), 0, job)
            self.assertRegex("\n".join(job.errors), "halyard-seismic: .* read (different models|another model)")
            return job

    @staticmethod
    def one_cell_faster(x, y, z):
        return speed(x, y, z) + ((x, y, z) == (3, 1, 2))

    SECOND_TIME = "! mkdir started$HALYARD_RANK 2>/dev/null"

    def test_at_the_start(self):
        job = self.assert_job_fails("[ $HALYARD_RANK -ge 2 ]", "--shots", 2, speed=self.one_cell_faster)
        self.assertEqual(job.count("checksum"), 0, job)

    def test_in_a_replacement(self):
        job = self.assert_job_fails(self.SECOND_TIME, "--crash", "2@30", speed=self.one_cell_faster)
        self.assertEqual(job.count("checksum"), 0, job)

    def test_in_a_replacement_whose_model_has_another_size(self):
        self.assert_job_fails(self.SECOND_TIME, "--crash", "2@30", width=Y + 8)

    def test_in_the_replacement_of_a_whole_shot(self):
        job = self.assert_job_fails(self.SECOND_TIME, "--crash", "1@30", "--shots", 2, ranks=2, speed=self.one_cell_faster)
        self.assertEqual(job.count("shot 2: checksum"), 0, job)


if __name__ == "__main__":
    unittest.main()
