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
REVISION_2 = [(3501, "B", 2), (3297, "i", 0x01020304)]
STEPS = ("--steps", 60, "--frequency", 12)


def speed(x, y, z):
    """Differs along every axis, and is exact as a float in km/s too."""
    return 2000 + 125 * x + 250 * y + 375 * (z // 2)


def write_segy(path, *, inline=189, crossline=193, order="inline", scale=1, interval=0, feet=False, step=None, width=Y,
               speed=speed, text=b"C 1 Domain: depth", trace_kind=0, endian=">", fields=(), extended_text=b"",
               extension=b"", skew=0):
    """`step` is the distance between traces along x and y, in the file's unit. Its grid is rotated.

    `fields` lists more of the binary header, as (byte, format, value)."""
    header = bytearray(text.ljust(3600, b"\0"))
    struct.pack_into(endian + "H2xh2xh", header, 3216, interval, Z, 5)
    struct.pack_into(endian + "h", header, 3254, 2 if feet else 0)
    for byte, form, value in fields:
        struct.pack_into(endian + form, header, byte - 1, value)
    places = sorted(itertools.product(range(X), range(width)), key={
        "inline": lambda place: place[::-1], "crossline": lambda place: place,
        "descending": lambda place: (-place[1], -place[0]), "shuffled": lambda place: (7 * place[0] + 5 * place[1]) ** 3 % 41}[order])
    traces = []
    for x, y in places:
        trace = bytearray(240)
        struct.pack_into(endian + "h", trace, 28, trace_kind)
        for byte, number in (inline, 100 + 2 * y), (crossline, 500 + x):
            if byte:
                struct.pack_into(endian + "i", trace, byte - 1, number)
        if step:
            along, across = x * step[0] + y * skew, y * step[1]
            struct.pack_into(endian + "h", trace, 70, -100)
            struct.pack_into(endian + "ii", trace, 180, round(7e6 + 60 * along - 80 * across), round(80 * along + 60 * across))
        traces.append(trace + extension + struct.pack(f"{endian}{Z}f", *(scale * speed(x, y, z) for z in range(Z))))
    path.write_bytes(header + extended_text + b"".join(traces))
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

    def test_cdp_numbers_place_the_traces_of_a_line(self):
        for width, inline in (1, None), (1, 189), (Y, 189):
            wanted = self.outcome("--size", "9x3x7", *self.segy(width=width))
            for order in "descending", "shuffled":
                model = self.segy(width=width, inline=inline, crossline=21, order=order)
                self.assertEqual(self.outcome("--size", "9x3x7", *model), wanted, (width, inline, order))

    def test_traces_that_cannot_be_placed_are_refused(self):
        option, path = self.segy(width=1, inline=None, crossline=21)
        whole, trace = path.read_bytes(), 240 + 4 * Z
        path.write_bytes(whole[:3600 + 3 * trace] + whole[3600 + 5 * trace:])
        self.assert_refused("CDP numbers are not evenly spaced", option, path)
        path.write_bytes(whole + whole[-trace:])
        self.assert_refused("the same CDP number", option, path)
        self.assert_refused("not sorted", *self.segy(crossline=None, order="shuffled"))

    def test_a_model_that_does_not_say_it_is_in_depth_needs_the_option(self):
        for interval in 0, 10, 3000, 4000:
            self.assert_refused("give --depth-spacing", *self.segy(interval=interval, text=b""))
        self.assertIn("10x10x4 m", self.outcome(*self.segy(interval=3000, text=b""), "--depth-spacing", 4)[0])
        for text in ("Two-way time", "Sampled at 12 ms. Water depth 80 m", "Source depth: 6 m", "Stacking velocities",
                     "For time migration", "Tied to depth markers, and converted to TWT", "In TWT, for time-to-depth conversion",
                     "In two-way time, prior to depth conversion", "To be converted to depth", "Depth model, sampled at 4 ms",
                     "Input domain: depth. Output domain: time", "PSDM velocities", "Migration domain: depth",
                     "Domain: depth. Vertical axis: time", "Domain: depth. Z units = ms"):
            for encoding in "ascii", "cp037":
                self.assert_refused("may be in time", *self.segy(interval=12000, text=f"C 1 {text}".encode(encoding)))

    def test_a_model_that_says_it_is_in_depth_needs_no_option(self):
        for signs in (dict(text=b"C 1 Converted from TWT to depth"), dict(text=b"C 1 From PSTM. Domain: depth"),
                      dict(text="C 1 Interval velocity in depth".encode("cp037")), dict(trace_kind=25, text=b""),
                      dict(trace_kind=130, text=b"C 1 RMS velocities")):
            self.assertIn("10x10x4 m", self.outcome(*self.segy(interval=4000, **signs))[0])

    def revision_2(self, *fields, **how):
        return self.segy(fields=REVISION_2 + list(fields), **{"interval": 5, "step": (12.5, 15), **how})

    def test_every_form_of_revision_2_gives_the_same_run(self):
        wanted = self.outcome(*self.segy(interval=5, step=(12.5, 15)))
        stanzas = "((A: B))".ljust(3200) + "((SEG: EndText))".ljust(3200)
        extension = bytes(232) + b"SEG00001"
        for endian, (fields, how) in itertools.product("<>", [
                ([], {}), ([(3505, "h", 2)], dict(extended_text=bytes(6400))),
                ([(3505, "h", -1)], dict(extended_text=stanzas.encode("ascii"))),
                ([(3505, "h", -1)], dict(extended_text=stanzas.encode("cp037"))),
                ([(3521, "Q", 3700)], dict(extended_text=bytes(100))),
                ([(3507, "i", 2)], dict(extension=extension + bytes(240))),
                ([(3502, "B", 1), (3507, "h", 1), (3509, "h", 7)], dict(extension=extension)),
                ([(3221, "h", 0), (3269, "i", Z), (3273, "d", 5)], dict(interval=0))]):
            self.assertEqual(self.outcome(*self.revision_2(*fields, endian=endian, **how)), wanted, (endian, fields))
        self.assertEqual(self.outcome(*self.revision_2(endian="<", inline=223), "--inline-byte", 223), wanted)

    def test_a_feature_of_revision_2_that_is_not_supported_is_named(self):
        self.assert_refused("sample format 6", *self.revision_2((3225, "h", 6)))
        self.assert_refused("trailer records", *self.revision_2((3529, "i", 1)))
        self.assert_refused("swapped in pairs", *self.revision_2((3297, "i", 0x02010403)))
        self.assert_refused("no EndText", *self.revision_2((3505, "h", -1)))
        for byte, option in (145, "--depth-spacing"), (161, "--spacing"):
            model = self.revision_2((3507, "i", 1), extension=(bytes(byte - 1) + struct.pack(">d", 5)).ljust(240, b"\0"))
            self.assert_refused(f"not supported; give {option}", *model)
            self.outcome(*model, option, 10)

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

    def section_with(self, byte, form, values):
        """Its traces have those values in one field."""
        option, path = self.segy(width=1)
        contents = bytearray(path.read_bytes())
        for x, value in enumerate(values):
            struct.pack_into(form, contents, 3600 + x * (240 + 4 * Z) + byte - 1, value)
        path.write_bytes(contents)
        return "--size", "9x3x7", option, path

    def test_columns_that_drift_from_their_places_are_refused_but_not_rounded_ones(self):
        merged = self.section_with(181, ">i", [0, 12, 24, 36, 48, 72, 96, 120, 144])
        self.assert_refused("not evenly spaced", *merged)
        self.assertIn("cells of 10 m", self.outcome(*merged, "--spacing", 10)[0])
        self.assertIn("cells of 12.5 m", self.outcome(*self.section_with(181, ">i", [int(12.5 * x) for x in range(X)]))[0])

    def test_traces_with_different_sample_intervals_are_refused_but_not_blank_ones(self):
        mixed = self.section_with(117, ">h", [10] * 5 + [5] * 4)
        self.assert_refused("two sample intervals, 10 and 5", *mixed)
        self.assertIn("10x10x5 m", self.outcome(*mixed, "--depth-spacing", 5)[0])
        self.assertIn("10x10x5 m", self.outcome(*self.section_with(117, ">h", [5] + [0] * 8))[0])

    def test_traces_that_begin_at_different_depths_are_refused_or_warned_of(self):
        sloping = self.section_with(109, ">h", range(0, 5 * X, 5))
        self.assert_refused("begin at different depths", *sloping)
        with start(1, *STEPS, *sloping, "--depth-spacing", 5) as job:
            checksum_of(job)
            self.assertIn("begin at different depths", "\n".join(job.errors))
        self.outcome(*self.section_with(109, ">h", [200] * X))

    def test_a_depth_spacing_that_is_only_assumed_is_warned_of(self):
        for interval, more, warnings in (0, (), 1), (0, ("--spacing", 8), 1), (0, ("--depth-spacing", 5), 0), (5, (), 0):
            with start(1, *STEPS, *self.segy(interval=interval, step=(12.5, 15)), *more) as job:
                checksum_of(job)
                self.assertEqual(sum("use --depth-spacing" in line for line in job.errors), warnings, job)

    def test_feet_are_converted(self):
        line, _ = self.outcome(*self.segy(feet=True, scale=1 / 0.3048, interval=25000, step=(50, 50)))
        self.assertIn("cells of 15.24x15.24x7.62 m in 1x1x1 blocks, 2000 to 4875 m/s", line)
        self.assert_refused("--speed-unit ft/s", *self.segy(scale=1 / 0.3048))
        self.assertIn("2000 to 4875 m/s", self.outcome(*self.segy(scale=1 / 0.3048), "--speed-unit", "ft/s")[0])

    def test_feet_that_only_the_text_names_are_refused(self):
        for text in b"Units: feet", b"Velocity (ft/s)", b"dz=25ft", b"Bin size 50 ft", b"ftUS":
            model = self.segy(interval=25000, step=(50, 50), text=b"C 1 Domain: depth. " + text)
            self.assert_refused("byte 3255", *model)
            self.assert_refused("byte 3255", *model, "--speed-unit", "ft/s")
            self.assertIn("15x15x7 m", self.outcome(*model, "--speed-unit", "m/s", "--spacing", 15, "--depth-spacing", 7)[0])
        self.outcome(*self.segy(interval=25000, step=(50, 50), text=b"C 1 Domain: depth. Units: feet", feet=True))
        self.outcome(*self.segy(interval=25000, step=(50, 50), text=b"C 1 Domain: depth. Units: 1 (1 = metres, 2 = feet)"))

    def test_a_skewed_grid_is_refused(self):
        for skew in 3, -15:
            model = self.segy(interval=5, step=(12.5, 15), skew=skew)
            self.assert_refused("not at right angles", *model)
            self.assertIn("8x8x5 m", self.outcome(*model, "--spacing", 8)[0])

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

    def test_time_zero_is_the_wavelets_peak_at_any_frequency(self):
        for frequency, scale in (800, 1), (4000, 5):
            (self.folder / "receivers").write_text(f"{5 / scale} {2 / scale} {2 / scale}")
            checksum(2, "--uniform", 2000, "--size", "30x20x20", "--spacing", 0.2 / scale, "--dt", 0.025 / scale, "--steps", 200,
                     "--frequency", frequency, "--source", f"{1 / scale},{2 / scale},{2 / scale}",
                     "--receivers", self.folder / "receivers", "--traces", self.folder / "out.sgy")
            interval, [(_, first, samples)] = read_traces(self.folder / "out.sgy")
            (scalar,) = struct.unpack_from(">h", (self.folder / "out.sgy").read_bytes(), 3600 + 214)
            arrival = first / max(1, -scalar) + samples.index(max(samples)) * interval
            self.assertAlmostEqual(arrival, 4 / scale / 2000, delta=1.5 * interval)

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

    def test_a_pipe_gets_the_traces_once_or_the_job_fails(self):
        """They are more than the pipe holds, so rank 0 is still writing when the first byte has been read."""
        os.mkfifo(pipe := self.folder / "pipe")
        for victim in 1, 0:
            with Job(["run"], ["-n", 2, "--restarts", 1, "--", program("halyard-seismic"), "--size", "200x4x4", "--steps", 60,
                               "--traces", pipe]) as job:
                with open(pipe, "rb", buffering=0) as reader:
                    received = reader.read(1)
                    job.kill(victim)
                    received += reader.read()
                self.assertEqual(job.finish(), 1, job)
                self.assertIn("only a part", "".join(job.errors))
                self.assertLessEqual(len(received), 3600 + 200 * (240 + 4 * 60))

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

    def test_the_next_job_on_the_same_disks_may_have_another_and_may_restart(self):
        for model, is_next in (speed, False), (self.one_cell_faster, True):
            arguments = *self.segy(speed=model), "--checkpoint-every", 20
            with Job(["run"], ["-n", 2, "--restarts", 1, "--checkpoint-dir", self.folder / "disk", "--", program("halyard-seismic"),
                               *STEPS, *arguments, "--crash", "1@30"]) as job:
                self.assertEqual(checksum_of(job), self.outcome(*arguments)[1])
                self.assertEqual("does not go on from it" in "\n".join(job.errors), is_next, job)


class EarlyCrashOnUsedDisks(WithModel):
    def test_restarts_a_job_with_another_model(self, offset: int = 1) -> None:
        """At the second job's first start each rank's model is a pipe. Rank 0 waits for its own, and rank 1 is killed."""
        crash_once = f"""pipe={self.folder}/pipe$HALYARD_RANK; if mkfifo $pipe 2>/dev/null; then
            model=$pipe; [ $HALYARD_RANK = 1 ] && kill -KILL $$ >$pipe & fi"""
        for first, model in (":", speed), (crash_once, lambda x, y, z: speed(x, y, z) + offset):
            script = f'model={self.segy(speed=model)[1]}; {first}; exec "$@" --model $model'
            with Job(["run"], ["-n", 2, "--restarts", 1, "--checkpoint-dir", self.folder / "disk", "--",
                               "sh", "-c", script, "sh", program("halyard-seismic"), *STEPS]) as job:
                self.assertEqual(job.finish(), 0, job)
                self.assertEqual("restarting" in str(job), first == crash_once, job)

    def test_or_with_the_same(self) -> None:
        self.test_restarts_a_job_with_another_model(offset=0)


if __name__ == "__main__":
    unittest.main()
