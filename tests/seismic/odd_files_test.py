"""Files that are right but unusual give the result of the usual ones, or are refused."""
import os
import struct
import unittest
from pathlib import Path
from typing import Any

from migration_test import WithSurvey, checksum, header, start
from seismic_test import checksum as fire_shots, start as start_seismic


def set_field(path: Path, byte: int, form: str, value: int) -> Path:
    data = bytearray(path.read_bytes())
    struct.pack_into(">" + form, data, byte - 1, value)
    path.write_bytes(data)
    return path


class OddHeaders(WithSurvey):
    def test_ibm_floats_need_not_be_normalised(self) -> None:
        def outcome(code: int, sample: bytes) -> str:
            (self.folder / "ibm.sgy").write_bytes(header(3600, [(3217, "h", 10), (3221, "h", 9), (3225, "h", code)], b"C 1 Domain: depth") + b"".join(
                header(240, [(21, "i", x + 1), *self.place(181, 10 * x)]) + sample * 9 for x in range(9)))
            return fire_shots(1, "--model", self.folder / "ibm.sgy", "--steps", 60)
        wanted = outcome(5, struct.pack(">f", 1500))
        for exponent in 3, 4, 6:
            self.assertEqual(outcome(1, struct.pack(">I", (64 + exponent) << 24 | 1500 * 2**24 // 16**exponent)), wanted)

    def test_the_longest_shot_sets_the_steps(self) -> None:
        early, late = self.traces("a.sgy", [200], [(109, "h", -80)]), self.traces("b.sgy", [400])
        self.assertEqual(checksum(1, *self.model(), "--traces", early, late), checksum(1, *self.model(), "--traces", late, early))
        set_field(late, 3600 + 240 + 4 * 90 + 109, "h", 200)
        self.assert_refused("trace 2 ends later", *self.model(), "--traces", early, late)

    def test_a_free_field_of_revision_0_scales_no_delay(self) -> None:
        work = *self.model(), "--shots", 1, "--traces"
        wanted = checksum(1, *work, self.traces())
        self.assertEqual(checksum(1, *work, self.traces(fields=[(215, "h", 7)])), wanted)
        scaled = self.traces(fields=[(109, "h", 400), (215, "h", -10)])
        self.assert_refused("free in revision 0", *work, scaled)
        self.assertEqual(checksum(1, *work, set_field(scaled, 3501, "h", 0x100)), wanted)

    def test_a_shot_whose_feet_only_the_text_names_is_refused(self) -> None:
        traces, text = self.traces(), b"C 1 Coordinate units: feet".ljust(3200)
        traces.write_bytes(text + traces.read_bytes()[len(text):])
        self.assert_refused("byte 3255", *self.model(), "--traces", traces)
        checksum(1, *self.model(), "--shots", 1, "--traces", set_field(traces, 3255, "h", 1))

    def test_coordinates_with_a_zone_number_are_kept(self) -> None:
        self.corner = 32_512_000 + 5_900_000j
        self.place = lambda byte, along: ((71, "h", 1), (byte, "i", 32_512_000 + along), (byte + 4, "i", 5_900_000))
        checksum(1, *self.model(), "--shots", 1, "--traces", self.traces(), "--segy", self.folder / "image.sgy")
        scalar, east, north = struct.unpack_from(">70xh108xii", (self.folder / "image.sgy").read_bytes(), 3600)
        self.assertEqual(complex(east, north) / -scalar, self.corner)

    def test_a_shot_of_another_line_is_refused(self) -> None:
        self.corner = 512_000 + 5_900_000j
        model = self.model()
        self.corner += 5000j
        self.assert_refused("5000 m beside", *model, "--traces", self.traces())


class SplitSurveys(WithSurvey):
    def task(self, number: int, *work: Any, **more: Any) -> int:
        with start(1, *work, HALYARD_TASK=str(number), **more) as job:
            self.assertEqual(job.finish(), 0, job)
            return job.count("checksum")

    def test_a_path_that_is_a_link_for_one_task_is_refused(self) -> None:
        data, export = self.folder / "data", self.folder / "export"
        data.mkdir()
        work = *self.model(), "--traces", self.traces("data/traces.sgy"), "--shot-dir", self.folder
        self.assertEqual(self.task(0, *work), 0)
        data.symlink_to(data.rename(export))
        self.assert_refused("cannot be stacked", *work, HALYARD_TASK="1")

    def test_a_bad_file_fails_only_its_own_task(self) -> None:
        work = *self.model(), "--shot-dir", self.folder, "--traces", self.traces("a.sgy", [200]), self.traces("b.sgy", [400])
        os.truncate(work[-1], 4000)
        self.task(0, *work)
        self.assert_refused("whole number of traces", *work, HALYARD_TASK="1")

    def test_a_task_that_could_never_be_stacked_with_the_others_is_refused(self) -> None:
        work = *self.model(), "--traces", self.traces(), "--shot-dir", self.folder
        os.utime(self.folder / "traces.sgy", (1, 1))
        self.task(0, *work)
        os.utime(self.folder / "traces.sgy", (2, 2))
        self.assert_refused("cannot be stacked", *work, HALYARD_TASK="1")
        os.utime(self.folder / "traces.sgy", (1, 1))
        self.assertEqual(self.task(1, *work), 1)
        os.utime(self.folder / "traces.sgy", (2, 2))
        self.assertEqual(self.task(0, *work) + self.task(1, *work), 1)  # a finished survey holds up no other

    def test_so_is_one_of_a_survey_that_has_grown(self) -> None:
        work = "--size", "24x1x20", "--steps", 60, "--shot-dir", self.folder
        self.assertEqual(self.task(0, *work, HALYARD_TASKS="1"), 1)
        self.assert_refused("cannot be stacked", *work, HALYARD_TASK="1", HALYARD_TASKS="2")


class ReplacedFiles(WithSurvey):
    def test_a_file_that_only_names_the_program_stays(self) -> None:
        path = self.folder / "own.sgy"
        for encoding in "ascii", "cp500":
            path.write_bytes(own := header(3600, [], "C 1 MODEL FOR HALYARD-SEISMIC".encode(encoding)))
            with start_seismic(1, "--size", "20x1x20", "--steps", 20, "--traces", path) as job:
                self.assertEqual((job.finish(), path.read_bytes()), (2, own))

    def test_a_result_keeps_its_mode(self) -> None:
        work = "--size", "20x1x20", "--steps", 20, "--traces", self.folder / "shot.sgy"
        fire_shots(1, *work)
        work[-1].chmod(0o600)
        fire_shots(1, *work)
        self.assertEqual(work[-1].stat().st_mode & 0o777, 0o600)


if __name__ == "__main__":
    unittest.main()
