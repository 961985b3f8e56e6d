"""Scatter, gather and .npy files, against NumPy itself. Every rank of a job runs these together."""
import io
import itertools
import os
import shutil
import tempfile
import tracemalloc
import unittest
from pathlib import Path

import numpy as np
from numpy.testing import assert_array_equal as equal

import halyard
from halyard import world

halyard.init()
LEADS = halyard.rank() == 0
LAST = halyard.size() - 1


def values(shape, dtype):
    numbers = np.random.default_rng(5).integers(0, 250, (2, *shape))
    return (numbers[0] + 1j * numbers[1] if np.dtype(dtype).kind == "c" else numbers[0]).astype(dtype)


class Fields(unittest.TestCase):
    def setUp(self):
        self.file = Path("only-member-0-opens-it")
        if LEADS:
            self.file = Path(tempfile.mkdtemp()) / "field.npy"
            self.addCleanup(shutil.rmtree, self.file.parent)

    def make(self, shape, dtype=np.float32, order="C", components=()):
        """The array is a view with gaps, and its ghost cells are 1."""
        grid = halyard.Grid(shape, order=order)
        self.addCleanup(grid.close)
        padded = [length + 2 for length in grid.block.shape]
        array = np.ones((padded[0] + 3, *padded[1:], *components), dtype, "C" if components else order)[1:-2]
        return grid.add_field(array, ghost=1, name="u"), array, grid.block.slices

    def assert_holds(self, field, array, cells):
        equal(array[field.owned], cells)
        array[field.owned] = 1
        equal(array, 1, "a ghost cell was written")

    def save(self, array, **more):
        if LEADS:
            with open(self.file, "wb") as file:
                np.lib.format.write_array(file, array, **more)

    def test_every_call_moves_each_cell_to_its_place_and_no_ghost_cell(self):
        shapes, dtypes = [(13,), (7, 11), (6, 9, 7)], [np.float32, np.complex128, np.uint8, np.float16, bool, ">f8"]
        for shape, dtype, order, components in itertools.product(shapes, dtypes, "CF", [(), (3,)]):
            with self.subTest(shape=shape, dtype=dtype, order=order, components=components):
                field, array, block = self.make(shape, dtype, order, components)
                whole = values(shape + components, dtype)
                field.scatter(np.asarray(whole, order=order) if halyard.rank() == LAST else None, root=LAST)
                equal(field.gather(), whole)
                equal(field.gather(root=LAST), whole if halyard.rank() == LAST else None)
                field.write_npy(self.file)
                if LEADS:
                    equal(found := np.load(self.file), whole)
                    self.assertEqual(found.dtype, whole.dtype)
                self.assert_holds(field, array, whole[block])
                for saved in whole, np.asfortranarray(whole), whole.astype(whole.dtype.newbyteorder()):
                    self.save(saved)
                    field.read_npy(self.file)
                    self.assert_holds(field, array, whole[block])

    def test_so_they_do_for_fields_of_many_pieces_and_slabs(self):
        for shape, components, order in ((1500001,), (), "C"), ((131, 77, 150), (), "F"), ((6, 700001), (), "C"), ((7,), (600000,), "C"):
            field, array, block = self.make(shape, order=order, components=components)
            whole = np.arange(np.prod(shape + components), dtype=np.float32).reshape(shape + components)
            field.scatter(whole)
            tracemalloc.start()
            gathered = field.gather(root=0)
            self.assertTrue(LEADS or tracemalloc.get_traced_memory()[1] < 100000)
            tracemalloc.stop()
            equal(gathered, whole if LEADS else None)
            field.write_npy(self.file)
            self.assert_holds(field, array, whole[block])
            field.read_npy(self.file)
            self.assert_holds(field, array, whole[block])
            equal(np.load(self.file) if LEADS else whole, whole)

    def test_it_reads_each_version_of_the_format(self):
        field, array, block = self.make((7, 11))
        for version in (1, 0), (2, 0), (3, 0):
            self.save(values((7, 11), "f4"), version=version)
            field.read_npy(self.file)
            self.assert_holds(field, array, values((7, 11), "f4")[block])

    def test_a_file_that_does_not_fit_is_refused_everywhere_with_the_cause_and_changes_nothing(self):
        def encoded(array, save=np.save):
            save(buffer := io.BytesIO(), array)
            return buffer.getvalue()

        field, array, _ = self.make((7, 11))
        good = encoded(values((7, 11), "f4"))
        for contents, words in ((encoded(values((7, 11), "f8")), r"holds float64, and field 'u' is of float32"),
                                (encoded(values((7, 11), "i4")), "holds int32"),
                                (encoded(values((11, 7), "f4")), r"has the shape \(11, 7\), and field 'u' needs \(7, 11\)"),
                                (encoded(np.float32(1)), r"has the shape \(\)"),
                                (encoded(np.zeros((7, 11), "f4,f4")), "'records', which are not plain numbers"),
                                (encoded(np.zeros((7, 11), object)), "not plain numbers"),
                                (encoded(values((7, 11), "f4"), np.savez), "is a .npz archive"),
                                (good[:-1], "is truncated: it has 435 of its 436 bytes"),
                                (good[:40], "is truncated: it ends in its header"),
                                (good.replace(b"False", b"Maybe"), "has a damaged header"),
                                (good.replace(b"Y\1", b"Y\4"), "version 4.0"),
                                (good[128:], "is not a .npy file"), (b"", "is not a .npy file")):
            if LEADS:
                self.file.write_bytes(contents)
            with self.assertRaisesRegex(halyard.InvalidArgument, f"field.npy .*{words}"):
                field.read_npy(self.file)
            equal(array, 1)
        with self.assertRaisesRegex(halyard.NoResources, "cannot read .*absent.npy: No such file"):
            field.read_npy(self.file.with_name("absent.npy"))

    def test_a_write_replaces_only_a_plain_file_and_leaves_nothing_else(self):
        field, _, _ = self.make((7, 11))
        if LEADS:
            os.mkfifo(self.file.with_name("pipe"))
            self.file.write_text("older")
            self.file.with_name("link").symlink_to(self.file)
        for call in field.write_npy, field.read_npy:
            with self.assertRaisesRegex(halyard.InvalidArgument, "not a plain file"):
                call(self.file.with_name("pipe"))
        with self.assertRaisesRegex(halyard.NoResources, "cannot write .*: No such file"):
            field.write_npy(self.file.parent / "absent/field.npy")
        field.write_npy(self.file.with_name("link"))
        if LEADS:
            equal(np.load(self.file), np.ones((7, 11)))
            self.assertEqual(sorted(os.listdir(self.file.parent)), ["field.npy", "link", "pipe"])


class Mistakes(unittest.TestCase):
    def tearDown(self):
        halyard.finalize()
        halyard.init()

    def test_a_whole_of_another_shape_stops_every_member(self):
        grid = halyard.Grid((12, 6))
        field = grid.add_field(grid.zeros(0), 0)
        with self.assertRaisesRegex(*((ValueError, r"must be float64 of shape \(12, 6\)") if LEADS else (halyard.Error, "rank 0"))):
            field.scatter(np.zeros((6, 12)))

    @unittest.skipIf(LAST == 0, "it needs two ranks")
    def test_members_that_differ_in_the_root_are_told_so(self):
        grid = halyard.Grid((12, 6))
        with self.assertRaisesRegex(halyard.Mismatch, "halyard_grid_gather of field 0 to member"):
            grid.add_field(grid.zeros(0), 0).gather(root=min(world.member, 1))


unittest.main()
