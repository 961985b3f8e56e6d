"""A job of three, whose rank 0 makes only the C API's calls, as a program in C does. The others use the package."""
import os
import unittest
from unittest import mock

import numpy as np

import halyard
from halyard import world
from halyard._library import ffi, lib, sized

IS_C = os.environ["HALYARD_RANK"] == "0"


def c(name, *arguments):
    status = getattr(lib, f"halyard_{name}")(*(ffi.from_buffer(each) if isinstance(each, np.ndarray) else each for each in arguments))
    assert status == lib.HALYARD_OK, ffi.string(lib.halyard_last_error().message)


def setUpModule():
    c("init", ffi.NULL) if IS_C else halyard.init()


def tearDownModule():
    c("finalize") if IS_C else halyard.finalize()


class Mixed(unittest.TestCase):
    def test_a_broadcast(self):
        array = np.full((2, 3), halyard.rank(), "int16")
        c("broadcast", ffi.NULL, array, array.nbytes, 2) if IS_C else world.broadcast(array, 2)
        self.assertEqual(array.sum(), 12)

    def test_an_allgather(self):
        mine, everyones = np.array(halyard.rank()), np.empty(3, int)
        c("allgather", ffi.NULL, mine, everyones, 8) if IS_C else world.allgather(mine, everyones)
        self.assertEqual(everyones.tolist(), [0, 1, 2])

    def test_reductions_of_integers_and_of_tables(self):
        for dtype, c_type in ("int64", lib.HALYARD_INT64), ("float32", lib.HALYARD_FLOAT):
            array = np.ones((2, 2), dtype)
            c("allreduce", ffi.NULL, array, array, 4, c_type, lib.HALYARD_SUM) if IS_C else world.allreduce(array, out=array)
            self.assertEqual(array.sum(), 12)

    def test_a_sum_that_does_not_fit_raises_in_python_whoever_has_the_large_term(self):
        for length in 1, 100_000:
            for terms, total in ((2 ** 63 - 1, 1, 0), None), ((1, 0, 2 ** 63 - 1), None), ((2 ** 63 - 1, 1, -5), 2 ** 63 - 5):
                array = np.full(length, terms[halyard.rank()])
                if IS_C:
                    c("allreduce", ffi.NULL, array, array, length, lib.HALYARD_INT64, lib.HALYARD_SUM)
                    self.assertEqual(set(array), {total or -2 ** 63})
                elif total is None:
                    self.assertRaises(OverflowError, world.allreduce, array)
                else:
                    self.assertEqual(set(world.allreduce(array)), {total})

    def test_the_member_in_c_does_not_hide_a_difference_between_the_others(self):
        for pair in (np.ones(6, "int64"), np.ones(6)), (np.ones((2, 3)), np.ones((3, 2))):
            group, mine = halyard.Group(range(3)), pair[halyard.rank() == 2]
            if IS_C:
                self.assertEqual(lib.halyard_broadcast(group._handle, ffi.from_buffer(mine), 48, 1), lib.HALYARD_MISMATCH)
            else:
                self.assertRaisesRegex(halyard.Mismatch, "rank 1 .* rank 2 ", group.broadcast, mine, 1)

    def test_an_edge_between_the_python_members_compares_dtypes(self):
        group, rank = halyard.Group(range(3)), halyard.rank()
        edges = [] if IS_C else [halyard.Edge(3 - rank, 4, "int16" if rank == 1 else "float16")]
        self.assertRaises(halyard.Mismatch, halyard.Halo, edges, group)

    def test_edges_with_shapes_and_integers(self):
        left, right = (halyard.rank() - 1) % 3, (halyard.rank() + 1) % 3
        if IS_C:
            halo = ffi.new("halyard_halo*")
            c("halo_create", ffi.NULL, [(left, 0, 1, 24, 24), (right, 1, 0, 24, 24)], 2, halo)
            c("halo_destroy", halo[0])
        else:
            halyard.Halo([halyard.Edge(left, (2, 3), "int32", 0, 1), halyard.Edge(right, (2, 3), "int32", 1, 0)]).close()

    def test_a_field_of_unsigned_integers(self):
        grid = halyard.Grid(3, periodic=True)
        cells = np.full(3, halyard.rank(), "uint16")
        if IS_C:
            c("grid_add_field", grid._handle,
              sized("halyard_field", type=lib.HALYARD_FIELD_INT16, ghost=[(1, 1)], data=ffi.from_buffer(cells)), ffi.NULL)
        else:
            grid.add_field(cells, 1)
        grid.commit()
        grid.exchange()
        self.assertEqual(cells.sum(), 3)
        grid.close()

    def test_a_restore_does_not_wipe_a_put_that_follows_it(self):
        """The Python members go on only when the put has landed."""
        cells = np.zeros(4)
        if IS_C:
            blocks, handle = ffi.new("void*[2]"), ffi.new("halyard_checkpoint*")
            c("alloc", cells.nbytes, 0, blocks)
            c("alloc", 8, 0, blocks + 1)
            c("checkpoint_create", ffi.NULL, sized("halyard_checkpoint_options"), handle)
            c("checkpoint_add", handle[0], b"cells", blocks[0], cells.nbytes)
            status, step = ffi.new("halyard_status*"), ffi.new("uint64_t*")
            while lib.halyard_checkpoint_loop(handle[0], status, step):
                for rank in 1, 2:
                    c("put_signal", ffi.NULL, blocks[0], cells + 42, cells.nbytes, blocks[1], 1, lib.HALYARD_SIGNAL_SET, rank)
            return c("checkpoint_destroy", handle[0])
        cells, landed = halyard.zeros(4), halyard.signals()
        checkpoint, loop = halyard.Checkpoint({"cells": cells}), lib.halyard_checkpoint_loop
        with mock.patch.object(lib, "halyard_checkpoint_loop", lambda *given: (loop(*given), halyard.wait(landed, "==", 1))[0]):
            seen = checkpoint.run(lambda _: cells.tolist())
        checkpoint.close()
        self.assertEqual(seen, [42] * 4)

    def test_the_python_members_own_group_still_compares_dtypes(self):
        if not IS_C:
            pair = halyard.Group([1, 2])
            self.assertRaises(halyard.Mismatch, pair.allgather, (0, 2.5)[pair.member])
            pair.close()


if __name__ == "__main__":
    unittest.main()
