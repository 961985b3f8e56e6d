"""Every rank of a job of four runs these tests, in the same order."""
import gc
import itertools
import threading
import time
import unittest
import weakref
from types import SimpleNamespace

import numpy as np

import halyard
from halyard import world

halyard.init()
RANK, SIZE = halyard.rank(), halyard.size()
NEXT, PREVIOUS = (RANK + 1) % SIZE, (RANK - 1) % SIZE
equal = np.testing.assert_array_equal


def values(rank, shape, dtype=float):
    return (np.arange(np.prod(shape)).reshape(shape) + 1000 * (rank + 1)).astype(dtype)


class Transfers(unittest.TestCase):
    def test_one_with_the_callers_own_rank_may_overlap_itself(self):
        box = halyard.zeros((8, 8, 8))
        for is_put, (to, source) in itertools.product((True, False), [
                (np.s_[1:], np.s_[:-1]), (np.s_[2::2, ::2, ::2], np.s_[:-2:2, ::2, ::2]), (np.s_[:, :, :-1], np.s_[:, :, 1:])]):
            box[...] = wanted = values(RANK, box.shape)
            wanted[to] = wanted[source].copy()
            halyard.put(box[to], box[source], RANK) if is_put else halyard.get(box[source], RANK, box[to])
            halyard.quiet()
            equal(box, wanted)
        halyard.free(box)

    def test_a_put_has_landed_when_its_signal_is_seen(self):
        for dtype, blocking in itertools.product(("float32", "int16", "complex128", "M8[s]"), (True, False)):
            inbox, signal = halyard.zeros((100, 300), dtype), halyard.signals(2)
            halyard.put(inbox, values(RANK, (100, 300), dtype), NEXT, signal=signal[1:], value=7, blocking=blocking)
            self.assertEqual(halyard.wait(signal[1:], ">", 0), 7)
            equal(inbox, values(PREVIOUS, (100, 300), dtype))
            self.assertEqual(signal[0], 0)
            halyard.free(inbox)
            halyard.free(signal)

    def test_strided_views_touch_exactly_their_elements(self):
        shape = 6, 5, 4, 8
        inbox, signal = halyard.zeros(shape, "int32"), halyard.signals()
        views = np.s_[:, 2], np.s_[..., 3], np.s_[1::2, ::2, 1:3, 2:7], np.s_[::2, ::2, ::3, ::2], np.s_[2, 1, 0, ::4]
        for turn, (part, order) in enumerate(itertools.product(views, "CF"), start=1):
            inbox[...] = 0
            world.barrier()
            halyard.put(inbox[part], np.asarray(values(RANK, shape, "int32"), order=order)[part], NEXT, signal=signal, op="add")
            halyard.wait(signal, "==", turn)
            wanted = np.zeros_like(inbox)
            wanted[part] = values(PREVIOUS, shape, "int32")[part]
            equal(inbox, wanted)
            world.barrier()
            equal(halyard.get(inbox[part], NEXT), values(RANK, shape, "int32")[part])
            world.barrier()

    def test_a_non_blocking_call_keeps_its_array_until_the_quiet(self):
        inbox = halyard.zeros(1 << 18)
        with halyard.Context() as context:
            source = values(RANK, 1 << 18)
            alive = weakref.ref(source)
            context.put(inbox, source, NEXT, blocking=False)
            del source
            gc.collect()
            context.quiet([PREVIOUS])
            self.assertIsNotNone(alive())
            context.quiet()
            self.assertIsNone(alive())
            fetched = context.get(inbox, NEXT, blocking=False)
        equal(fetched, values(RANK, 1 << 18))

    def test_registered_memory_is_symmetric(self):
        mine = values(RANK, 64)
        halyard.register(mine)
        equal(halyard.get(mine, NEXT), values(NEXT, 64))

    def test_atomics_count_every_rank_once(self):
        for dtype in "int32", "int64":
            word = halyard.zeros(1, dtype)
            tickets = world.allgather(halyard.atomic("add", word, 0, -1))
            self.assertEqual(sorted(tickets), list(range(1 - SIZE, 1)))
            won = halyard.atomic("compare_swap", word, 0, RANK, expected=-SIZE) == -SIZE
            self.assertEqual(world.allreduce(int(won)), 1)

    def test_mistakes_are_refused_and_nothing_is_converted(self):
        inbox, signal = halyard.zeros(4), halyard.signals(2)
        for error, words, call in (
                (TypeError, "float32", lambda: halyard.put(inbox, np.zeros(4, "float32"), NEXT)),
                (TypeError, "int64", lambda: halyard.put(inbox, np.zeros(4, "int64"), NEXT, signal=signal[:1])),
                (halyard.InvalidArgument, "rank", lambda: halyard.put(inbox, inbox, SIZE, signal=signal[:1])),
                (ValueError, "shape", lambda: halyard.put(inbox, np.zeros(5), NEXT)),
                (TypeError, "not list", lambda: halyard.put(inbox, [0.0] * 4, NEXT)),
                (TypeError, "slice", lambda: halyard.wait(signal[0], "==", 1)),
                (TypeError, "one integer", lambda: halyard.signal(signal, 1, NEXT)),
                (OverflowError, "fit", lambda: halyard.signal(signal[:1], 1 << 64, NEXT)),
                (ValueError, "negative stride", lambda: halyard.put(inbox[::-1], np.zeros(4), NEXT)),
                (ValueError, "read-only", lambda: halyard.get(inbox, NEXT, np.frombuffer(bytes(32)))),
                (ValueError, "'>='", lambda: halyard.wait(signal[:1], "=>", 1)),
                (halyard.InvalidArgument, "symmetric", lambda: halyard.put(np.zeros(4), inbox, NEXT)),
                (halyard.InvalidArgument, "rank", lambda: halyard.put(inbox, inbox, SIZE)),
                (halyard.HeapFull, "HALYARD_HEAP_SIZE", lambda: halyard.zeros(1 << 40))):
            self.assertRaisesRegex(error, words, call)


class Waits(unittest.TestCase):
    def test_a_wait_times_out_after_its_whole_timeout(self):
        began = time.monotonic()
        with self.assertRaises(TimeoutError):
            halyard.wait(halyard.signals(), "==", 1, timeout=0.25, ranks=[NEXT])
        self.assertGreaterEqual(time.monotonic() - began, 0.25)

    def test_several_conditions(self):
        words = halyard.zeros(2, "int32")
        conditions = [(words[:1], "<", 0), (words[1:], "<=", -5)]
        self.assertFalse(halyard.test(*conditions[1]))
        world.barrier()
        halyard.atomic("set", words[1:], NEXT, -5)
        self.assertEqual(halyard.wait_any(conditions), 1)
        world.barrier()
        halyard.atomic("add", words[:1], NEXT, -1)
        halyard.wait_all(conditions)
        self.assertTrue(halyard.test(*conditions[0]))

    def test_other_threads_run_while_one_is_blocked(self):
        # The others enter the barrier only after a signal from another thread of rank 0, which is already in it.
        signal = halyard.signals()
        if RANK == 0:
            threading.Timer(0.2, lambda: [halyard.signal(signal, 1, rank) for rank in range(SIZE)]).start()
        else:
            halyard.wait(signal, "==", 1, timeout=60)
        world.barrier()


class Collectives(unittest.TestCase):
    def test_reductions(self):
        self.assertEqual((world.allreduce(RANK), world.allreduce(RANK / 2, "max")), (6, 1.5))
        self.assertIsInstance(world.allreduce(1), int)
        for dtype in "int32", "uint64", "float32", "complex128":
            mine = values(RANK, (3, 4), dtype) * (1 + 2j if dtype == "complex128" else 1)
            wanted = sum(world.allgather(mine))
            equal(world.allreduce(mine.T), wanted.T)
            self.assertIs(world.allreduce(mine, out=mine), mine)
            equal(mine, wanted)
        self.assertRaises(TypeError, halyard.Group(range(SIZE)).allreduce, np.zeros(2, "int8"))

    def test_a_group(self):
        group = halyard.Group(range(RANK % 2, SIZE, 2), within=world)
        self.assertEqual((group.size, group.member, group.rank_of(1)), (2, RANK // 2, 2 + RANK % 2))
        equal(group.broadcast(values(RANK, 5), root=1), values(group.rank_of(1), 5))
        equal(group.allgather(RANK), [RANK % 2, 2 + RANK % 2])
        group.close()
        self.assertRaises(halyard.InvalidArgument, group.rank_of, 0)

    def test_a_mismatch_is_raised_at_every_member(self):
        self.assertRaises(halyard.Mismatch, halyard.Group(range(SIZE)).allreduce, np.zeros(1 + RANK))


class Exchanges(unittest.TestCase):
    def test_a_halo_on_a_line(self):
        left, right = (RANK - 1 if RANK > 0 else None), (RANK + 1 if RANK < SIZE - 1 else None)
        halo = halyard.Halo([halyard.Edge(left, (4, 8), "float32", 0, 1), halyard.Edge(right, (4, 8), "float32", 1, 0)])
        for step in range(6):
            for edge in 0, 1:
                halo.outbox(edge)[...] = values(RANK, (4, 8)) * step + edge
            halo.start()
            halo.wait()
            for edge, other in enumerate((left, right)):
                equal(halo.inbox(edge), 0 if other is None else values(other, (4, 8)) * step + 1 - edge)
        halo.close()

    def test_an_edge_and_a_field_are_rounded_if_they_ask(self):
        exact, rounded = [7.0, 2.4, np.inf, -0.6], [7.0, 2.0, np.inf, -1.0]
        halo = halyard.Halo([halyard.Edge(RANK, 4, "float32", bits=3)])
        halo.outbox(0)[...] = exact
        halo.start()
        halo.wait()
        equal(halo.inbox(0), rounded)
        halo.close()

        grid = halyard.Grid((SIZE, 4), blocks=(SIZE, 1), periodic=(True, False))
        array = np.array([exact] * 3)
        field = grid.add_field(array, (1, 0))
        self.assertRaises(halyard.InvalidArgument, grid.round_field, field, 16)
        grid.round_field(field, 3)
        grid.commit()
        grid.exchange()
        equal(array[1], exact)
        equal(array[0], rounded if SIZE > 1 else exact)
        grid.close()

    def test_a_halo_sends_what_was_packed_last(self):
        left, right = (RANK - 1 if RANK > 0 else None), (RANK + 1 if RANK < SIZE - 1 else None)
        halo = halyard.Halo([halyard.Edge(left, (4, 8), "float32", 0, 1), halyard.Edge(right, (4, 8), "float32", 1, 0)])
        received = np.full((8, 4), -1, "float32").T
        for step, way in enumerate("pack pack none none refuse pack none ask pack none write pack".split()):
            strip = values(RANK + step, (4, 8), "float32")
            if way == "pack":
                halo.pack(1, np.asfortranarray(strip))
            elif way == "refuse":
                self.assertRaises(ValueError, halo.pack, 1, strip[0])
                self.assertRaises(ValueError, halo.pack, 1, strip.astype(float))
                self.assertRaises(ValueError, halo.unpack, 0, strip.astype(float))
                self.assertRaises(halyard.InvalidArgument, halo.pack, 2, strip)
            elif way == "ask":
                outbox = halo.outbox(1)
            elif way == "write":
                outbox[...] = strip
            if way in ("pack", "write"):
                written = step
            halo.start()
            halo.wait()
            halo.unpack(0, received)
            equal(received, -1 if left is None else values(left + written, (4, 8), "float32"))
        halo.close()

    def test_a_grid_fills_ghost_cells_as_padding_the_whole_array_would(self):
        for shape, ghost, order, cell, dtype, periodic in (
                ((23,), [(2, 1)], "C", (), "int16", True), ((11, 9), [(1, 1), (2, 0)], "F", (), "float32", False),
                ((9, 8, 7), [(2, 2)] * 3, "C", (3,), "complex128", True), ((9, 8, 7), [(1, 1)] * 3, "F", (), "float64", True)):
            grid = halyard.Grid(shape, periodic=periodic, min_block=2, order=order)
            padded = grid.zeros(ghost).shape + cell
            levels = [np.zeros(np.add(padded, 3), dtype, order)[tuple(map(slice, padded))] for _ in range(2)]
            field = grid.add_field(levels[0], ghost, fill="corners", name="u")
            grid.commit()
            for step in range(3):
                whole = values(step, shape + cell, dtype)
                field.bind(levels[step % 2])
                field.array[field.owned] = whole[grid.block.slices]
                grid.start(field)
                grid.wait()
                wanted = np.pad(whole, ghost + [(0, 0)] * len(cell), "wrap" if periodic else "constant")
                equal(field.array, wanted[tuple(slice(at, at + length) for at, length in zip(grid.block.first, padded))])
            equal(field.gather(), whole)

            covered = np.zeros(padded, int)
            interior, boundary = field.regions()
            for part in interior, *boundary:
                covered[part] += 1
            equal(covered[field.owned], 1)
            self.assertEqual(covered.sum(), covered[field.owned].size)
            self.assertRaisesRegex(halyard.Error, "row_cells", field.regions, 0)
            self.assertRaisesRegex(ValueError, "strides", field.bind, np.zeros(np.add(padded, 1), dtype))
            grid.close()

    def test_blocks_are_uneven_by_their_lengths_or_by_the_cells_costs(self) -> None:
        def lengths(**options: object) -> list[tuple[int, ...]]:
            grid = halyard.Grid((240, 6), placement="first_fastest", **options)
            shapes = [grid.block_of(member).shape for member in range(SIZE)]
            grid.close()
            return shapes

        self.assertEqual(lengths(blocks=[np.array([40, 200]), (5, 1)]), [(40, 5), (200, 5), (40, 1), (200, 1)])
        self.assertEqual(lengths(blocks=[(40, 200), 2]), [(40, 3), (200, 3)] * 2)
        self.assertEqual(lengths(costs=[(np.s_[:, :], 4), (np.s_[24:-24], 1)]), [(24, 6), (96, 6), (96, 6), (24, 6)])
        self.assertRaisesRegex(halyard.Error, "do not add up", lengths, blocks=[(40, 100), 2])
        self.assertRaisesRegex(ValueError, "no step", lengths, costs=[(np.s_[::2], 4)])
        self.assertRaisesRegex(halyard.Error, "cost must be", lengths, costs=[(np.s_[:2], -4)])

    def test_an_array_without_room_for_its_ghost_cells_is_refused(self):
        grid = halyard.Grid((8, 8))
        self.assertRaisesRegex(ValueError, r"\(6, 6\), not \(4, 4\)", grid.add_field, np.zeros(grid.block.shape), 1)
        grid.close()

    def test_a_checkpoint_restores_into_the_programs_arrays(self):
        a, b = values(RANK, 9), -values(RANK, 9)
        checkpoint = halyard.Checkpoint(SimpleNamespace(a=a, b=b))
        self.assertRaises(halyard.NoCheckpoint, checkpoint.restore)
        checkpoint.save(5)
        checkpoint.wait()
        a[:] = b[:] = 0
        self.assertEqual(checkpoint.restore(), 5)
        equal([a, b], [values(RANK, 9), -values(RANK, 9)])
        self.assertEqual((checkpoint.info.saved_step, checkpoint.info.origin), (5, "memory"))
        a.shape = 3, 3
        self.assertRaisesRegex(ValueError, "'a' has changed", checkpoint.step, 6)
        checkpoint.close()


if __name__ == "__main__":
    unittest.main()
