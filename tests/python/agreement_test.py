"""Values arrive as they were sent, or the call raises. Every rank of a job of three runs these tests, in the same order."""
import sys
import unittest

import numpy as np

import halyard
from halyard import world

halyard.init()
RANK, SIZE = halyard.rank(), halyard.size()
NEXT, PREVIOUS = (RANK + 1) % SIZE, (RANK - 1) % SIZE
SAME_SIZE = [(">i4", "<i4"), ("float16", "int16"), ("uint8", "int8"), ("bool", "uint8"), (">f8", "<f8"), ("int64", "float64")]


def odd_one(pair):
    return pair[RANK == 1]


def everyone():
    """A group for a mistake to break."""
    return halyard.Group(range(SIZE))


def begin_another_job():
    halyard.finalize()
    halyard.init()


class Types(unittest.TestCase):
    def test_collective_calls_compare_dtypes(self):
        for pair in *SAME_SIZE, ("M8[s]", "M8[ms]"), ("i4,f4", "f4,i4"):
            mine = np.ones(3, odd_one(pair))
            self.assertRaises(halyard.Mismatch, everyone().allgather, mine)
            self.assertRaises(halyard.Mismatch, everyone().broadcast, mine)
            np.testing.assert_array_equal(mine, np.ones(3, odd_one(pair)))
        self.assertRaisesRegex(halyard.Mismatch, "dtype", everyone().allgather, odd_one((0, 2.5)))
        self.assertRaises(halyard.Mismatch, everyone().allreduce, odd_one((0, 2.5)))
        self.assertRaises(halyard.Mismatch, everyone().allreduce, odd_one((np.ones(2), np.ones(1, complex))))

    def test_two_forms_of_the_same_values_agree(self):
        records = np.full(2, RANK, "i4,f8")
        self.assertEqual(world.broadcast(odd_one((records, records.view(np.recarray))), 1)["f1"].tolist(), [1, 1])
        self.assertEqual(world.allreduce(odd_one((1, np.ones(1, int)))), SIZE)

    def test_a_call_that_one_member_refuses_raises_at_all_whether_it_is_repeated_or_not(self):
        for call in world.allgather, world.broadcast, world.allreduce, halyard.zeros:
            for is_repeated in True, False:
                good, bad = (3, None) if call is halyard.zeros else (np.ones(2), np.array([None, None]))
                mine = odd_one((good, bad))
                self.assertRaises(TypeError if mine is bad else halyard.Mismatch, call, mine)
                self.assertRaises(halyard.Mismatch, (lambda: call(good)) if is_repeated else world.sync)
                begin_another_job()

    def test_a_call_that_one_member_skips_shifts_no_later_one(self):
        group = everyone()
        if RANK != 1:
            self.assertRaises(halyard.Mismatch, group.allgather, np.ones(2))
        self.assertRaises(halyard.Mismatch, group.broadcast, np.ones(2))
        self.assertRaises(halyard.Mismatch, group.broadcast, np.ones(2))

    def test_an_exchange_that_one_member_refuses_breaks_the_grid(self):
        grid = halyard.Grid(SIZE, periodic=True)
        cells = grid.zeros(1)
        field = grid.add_field(cells, 1)
        grid.commit()
        cells[1] = 1
        if RANK == 1:
            self.assertRaises(TypeError, grid.exchange, list(cells))
        self.assertRaises(halyard.Mismatch, grid.exchange, field)
        self.assertEqual(cells.tolist(), [0, 1, 0])
        grid.close()

    def test_a_group_that_one_member_refuses_is_not_taken_for_the_next(self):
        if RANK == 1:
            self.assertRaises(TypeError, halyard.Group, [0, 1, None], 5)
        self.assertRaisesRegex(halyard.Mismatch, "rank 1 can make no more groups", halyard.Group, range(SIZE), 5)
        begin_another_job()

    def test_collective_calls_compare_shapes(self):
        for call in halyard.Group.allgather, halyard.Group.broadcast, halyard.Group.allreduce:
            for pair in ((2, 3), (3, 2)), ((6,), (3, 2)):
                self.assertRaisesRegex(halyard.Mismatch, "shape|called", call, everyone(), np.ones(odd_one(pair)))

    def test_a_masked_value_is_not_taken_for_its_data(self):
        self.assertRaisesRegex(TypeError, "mask", everyone().allreduce, np.ma.array([1.0, 1e20], mask=[False, True]))

    def test_symmetric_memory_holds_no_objects(self):
        self.assertRaisesRegex(TypeError, "objects", halyard.zeros, 4, object)
        begin_another_job()

    def test_a_commit_compares_dtypes(self):
        for pair in SAME_SIZE:
            grid = halyard.Grid(9, periodic=True)
            grid.add_field(grid.zeros(1, odd_one(pair)), 1)
            self.assertRaises(halyard.Mismatch, grid.commit)
            grid.close()

    def test_the_ends_of_an_edge_compare_dtypes_and_shapes(self):
        for shape, dtype in [(4, odd_one(pair)) for pair in SAME_SIZE] + [(odd_one(((2, 3), (3, 2))), float)]:
            edges = [halyard.Edge(NEXT, shape, dtype, 0, 1), halyard.Edge(PREVIOUS, shape, dtype, 1, 0)]
            self.assertRaises(halyard.Mismatch, halyard.Halo, edges)


class Integers(unittest.TestCase):
    def test_a_sum_that_does_not_fit_raises_at_every_member(self):
        for mine in 2 ** 62, -2 ** 62, 2 ** 63, np.array([1, 2 ** 30], "int32"), odd_one((1, 2 ** 63 - 2)):
            self.assertRaises(OverflowError, world.allreduce, mine)

    def test_a_sum_of_large_terms_that_fits_is_exact(self):
        self.assertEqual(world.allreduce([2 ** 63 - 1, 2 ** 62 + 5, -2 ** 63][RANK]), 2 ** 62 + 4)
        mine = np.array([[[2 ** 31 - 1, -2 ** 31, 3][RANK], -7]], "int32")
        self.assertEqual(world.allreduce(mine, out=mine).tolist(), [[2, -21]])

    def test_a_sum_wraps_around_only_if_it_is_asked_to(self):
        for mine, wrapped in (np.uint64(2 ** 63 + 1), 2 ** 63 + 3), (np.uint32(2 ** 31), 2 ** 31), (np.int32(2 ** 30), -2 ** 30):
            self.assertRaises(OverflowError, world.allreduce, mine)
            self.assertEqual(world.allreduce(mine, "wrapping_sum"), wrapped)

    def test_random_sums_of_any_length_are_exact_or_leave_the_array_alone(self):
        dice = np.random.default_rng(1)
        for dtype in "int32", "uint32", "int64", "uint64":
            limits = np.iinfo(dtype)
            for length, divisor in [(1, 1)] * 30 + [(length, divisor) for length in (700, 100_000) for divisor in (1, 4)]:
                terms = dice.integers(limits.min // divisor, limits.max // divisor, (SIZE, length), dtype, endpoint=True)
                terms[:, -1] = terms[:, -1] if length == 1 else np.array([limits.max, 0, limits.min], dtype)
                sums, mine = terms.astype(object).sum(0), terms[RANK].copy()
                if limits.min <= sums.min() and sums.max() <= limits.max:
                    self.assertEqual(world.allreduce(mine, out=mine).tolist(), sums.tolist())
                else:
                    self.assertRaises(OverflowError, world.allreduce, mine, out=mine)
                    np.testing.assert_array_equal(mine, terms[RANK])

    def test_an_atomic_add_that_wraps_around_raises_unless_it_is_asked_to(self):
        for dtype in "int32", "uint32", "int64", "uint64":
            word, limits = halyard.zeros(1, dtype), np.iinfo(dtype)
            halyard.atomic("add", word, NEXT, limits.max)
            self.assertRaises(OverflowError, halyard.atomic, "add", word, NEXT, 1)
            self.assertRaises(OverflowError, halyard.atomic, "add", word, NEXT, -1)
            self.assertEqual(halyard.atomic("wrapping_add", word, NEXT, 1), limits.max)
            self.assertEqual(halyard.atomic("wrapping_add", word, NEXT, -1), limits.min)

    def test_a_value_must_mean_the_same_in_its_words_type(self):
        signed, unsigned = halyard.zeros(1, "int32"), halyard.signals()
        self.assertRaises(OverflowError, halyard.test, signed, ">=", 3_000_000_000)
        self.assertRaises(OverflowError, halyard.test, unsigned, "<=", -1)
        self.assertRaises(OverflowError, halyard.atomic, "set", signed, RANK, 2 ** 31)
        self.assertRaises(OverflowError, halyard.signal, unsigned, -1, RANK)
        halyard.atomic("or", signed, RANK, 2 ** 31)
        halyard.atomic("add", unsigned, RANK, 5)
        halyard.atomic("add", unsigned, RANK, -1)
        self.assertEqual((signed[0], unsigned[0]), (-2 ** 31, 4))


class Waits(unittest.TestCase):
    def test_a_wait_for_all_remembers_a_condition_that_has_held(self):
        words = halyard.signals(2)
        words[0] = 1

        def move_on_after_the_first_slice(frame, event, _):
            if event == "return" and frame.f_code.co_name == "<lambda>":
                words[:] = 2, 1

        sys.setprofile(move_on_after_the_first_slice)
        self.addCleanup(sys.setprofile, None)
        halyard.wait_all([(words[:1], "==", 1), (words[1:], "==", 1)], timeout=10)


if __name__ == "__main__":
    unittest.main()
