"""One rank of a random program, whose result must be that of a serial run on whole arrays. Its argument is the seed.

It advances one quantity for each way of holding time levels, each with a random grid, dtype, order and view. Each step
also makes a collective call on a random view. Every rank is killed once, at a random step.
A second argument names an empty folder, in which they note that.
"""
import os
import random
import signal
import sys

import numpy as np

import halyard

STEPS = 30
DTYPES = ["int8", "uint8", ">i2", "uint16", "float16", "int32", "float32", ">f4", "uint64", "float64", "complex64"]
dice = random.Random(int(sys.argv[1]))
halyard.init(resilient=True)
RANK, SIZE = halyard.rank(), halyard.size()
state = {}


def whole_numbers(array):
    return np.asarray(array).real.astype(int)


class Quantity:
    """Time levels in the state. A subclass says how many there are, and how a step exchanges the present one."""
    count = 2

    def __init__(self):
        shape = [dice.randint(6, 9) for _ in range(dice.randint(1, 3))]
        self.grid = halyard.Grid(shape, periodic=True, min_block=2)
        self.ghost, self.dtype, self.order = dice.randint(1, 2), dice.choice(DTYPES), dice.choice("CF")
        self.input = np.random.default_rng(dice.randrange(1 << 30)).integers(0, 31, shape)
        # The field is a view of the entry, with random gaps.
        first, stride = dice.randint(0, 1), dice.randint(1, 2)
        self.shape = [first + stride * length for length in self.grid.zeros(self.ghost).shape]
        self.cells = (slice(first, None, stride),) * len(shape)
        self.owned = (slice(self.ghost, -self.ghost),) * len(shape)
        self.levels = state[type(self).__name__] = halyard.Levels(*(self.level(0) for _ in range(self.count)))
        self.level(self.input[self.grid.block.slices], self.levels[0])
        self.field = self.grid.add_field(self.levels[0][self.cells], self.ghost)
        self.grid.commit()

    def level(self, values, array=None):
        array = np.zeros(self.shape, self.dtype, self.order) if array is None else array
        array[self.cells][self.owned] = values
        return array

    def exchange(self, view):
        self.grid.exchange(view)

    def next_values(self, step, now, before):
        self.exchange(now[self.cells])
        return self.rule(step, whole_numbers(now[self.cells]), whole_numbers(before[self.cells]), self.owned,
                         self.input[self.grid.block.slices])

    def advance(self, step):
        self.level(self.next_values(step, self.levels[step], self.levels[step - 1]), self.levels[step + 1])

    def rule(self, step, now, before, owned, source):
        axis = step % now.ndim
        return ((2 * np.roll(now, self.ghost, axis) + 3 * np.roll(now, -1, axis) + before)[owned] + source) % 31

    def is_right(self):
        now, before = self.input, 0
        for step in range(STEPS):
            now, before = self.rule(step, now, before, ..., self.input), now
        return np.array_equal(self.levels[STEPS][self.cells][self.owned], now[self.grid.block.slices])


class Copied(Quantity):
    """The present level is always the first, and the exchange names no array."""

    def exchange(self, view):
        self.grid.exchange()

    def advance(self, step):
        now, before = self.levels
        values = self.next_values(step, now, before)
        before[...] = now
        self.level(values, now)


class TwoLevels(Quantity):
    pass


class ThreeLevels(Quantity):
    count = 3


class Bound(Quantity):
    def exchange(self, view):
        self.field.bind(view)
        self.grid.exchange(self.field)


class WithViews(Quantity):
    """Another entry has views of the levels, and is written in their place."""

    def __init__(self):
        super().__init__()
        state["views"] = halyard.Levels(*(level.T for level in self.levels))

    def advance(self, step):
        self.level(self.next_values(step, self.levels[step], self.levels[step - 1]), state["views"][step + 1].T)


class Masked:
    """One cell is masked at each step."""

    def __init__(self):
        for key in "soft", "hard":
            state[key] = np.ma.array(np.zeros(2 * STEPS), hard_mask=key == "hard")

    def advance(self, step):
        for key in "soft", "hard":
            state[key] += 1
            state[key][step] = np.ma.masked

    def is_right(self):
        return all(state[key].data.tolist() == [min(cell + 1, STEPS) for cell in range(2 * STEPS)] and
                   state[key].count() == STEPS for key in ("soft", "hard"))


def collective_call_is_right(seed):
    dice = random.Random(seed)
    shape = [dice.randint(1, 5) for _ in range(dice.randint(0, 3))]
    view = tuple(slice(None, None, dice.choice([1, 2, -1])) for _ in shape)
    call = dice.choice(["allgather", "allreduce", "broadcast"])
    dtype = dice.choice(["int32", "uint64", "float32", "complex128"] if call == "allreduce" else DTYPES)
    arrays = [np.random.default_rng([seed, rank]).integers(0, 99, shape).astype(dtype, dice.choice("CF"))[(*view, ...)]
              for rank in range(SIZE)]
    if call == "broadcast":
        return np.array_equal(halyard.world.broadcast(arrays[RANK].copy(), 1), arrays[1])
    return np.array_equal(getattr(halyard.world, call)(arrays[RANK]), arrays if call == "allgather" else sum(arrays))


quantities = [kind() for kind in (*Quantity.__subclasses__(), Masked)]
# A failure meets the survivors in the exchange of the quantity before which the victim dies.
deaths = [(step, dice.choice(quantities)) for step in dice.sample(range(STEPS), SIZE)]
seeds = [dice.randrange(1 << 30) for _ in range(STEPS)]
checkpoint = halyard.Checkpoint(state, interval_steps=dice.randint(1, 7))


def work(first):
    for step in range(first, STEPS):
        checkpoint.step(step)
        checkpoint.wait()
        assert collective_call_is_right(seeds[step]), step
        for quantity in quantities:
            if deaths[RANK] == (step, quantity) and not os.path.exists(note := f"{sys.argv[2]}/{RANK}"):
                os.mkdir(note)
                os.kill(os.getpid(), signal.SIGKILL)
            quantity.advance(step)


checkpoint.run(work)
print(" ".join(f"{type(each).__name__} is wrong" for each in quantities if not each.is_right()) or "right")
halyard.finalize()
