"""A chaotic stencil in plain NumPy, so that one wrong bit anywhere changes all that follows. It knows nothing of Halyard.

As a program it is the judge's reference. It reads the seed, and a list of steps and boxes, as JSON. It computes
the whole grid in one array, and prints the digests that each box must have at its step."""
import hashlib
import json
import random
import sys

import numpy as np

ROWS = 16  # of the receivers' traces
Box = list[list[int]]  # for each axis, its first cell and the one after its last


def digest(array: np.ndarray) -> str:
    return hashlib.sha256(f"{array.dtype} {array.shape}".encode() + array.tobytes("C")).hexdigest()[:16]


class Model:
    def __init__(self, seed: int) -> None:
        draws = random.Random(seed)
        axes = draws.choice([1, 2, 2, 3, 3])
        self.seed, self.shape = seed, tuple(draws.randint(24, [50000, 240, 40][axes - 1]) for _ in range(axes))
        self.periodic = [draws.random() < 0.4 for _ in self.shape]
        self.ghost, self.order = draws.randint(1, 2), draws.choice("CF")
        self.dtype = np.dtype(draws.choice(["f4", "f4", "f8", "i2", "i8"]))
        self.receivers = np.unique([[draws.randrange(cells) for cells in self.shape] for _ in range(draws.randint(1, 30))], axis=0)
        self.owned = (slice(self.ghost, -self.ghost),) * axes

    def initial(self, level: int) -> np.ndarray:
        values = np.random.default_rng([self.seed, level]).random(self.shape)
        return (values if self.dtype.kind == "f" else 30000 * values).astype(self.dtype)

    def receivers_in(self, box: Box) -> np.ndarray:
        """A mask of the receivers."""
        low, high = np.transpose(box)
        return ((low <= self.receivers) & (self.receivers < high)).all(axis=1)

    def _bounded(self, values: np.ndarray) -> np.ndarray:
        return values - np.floor(values) if self.dtype.kind == "f" else values

    def advance(self, before: np.ndarray, now: np.ndarray, after: np.ndarray) -> None:
        """The ghost cells beyond an open end count the steps, so they are state too."""
        total = 3 * now[self.owned] + before[self.owned]
        for axis in range(now.ndim):
            for weight, near in (5 + 4 * axis, slice(None, -2 * self.ghost)), (7 + 4 * axis, slice(2 * self.ghost, None)):
                factor = self.dtype.type(weight + 0.37)
                total += factor * now[(*self.owned[:axis], near, *self.owned[axis + 1:])]
        after[...] = now + 1
        after[self.owned] = self._bounded(total)


class State:
    """That of one box: an entry for each kind of mark."""

    def __init__(self, model: Model, box: Box) -> None:
        padded = [high - low + 2 * model.ghost for low, high in box]
        self.model, self.box = model, box
        *self.levels, self.image = (np.zeros(padded, model.dtype, model.order) for _ in range(4))
        self.receivers = model.receivers[model.receivers_in(box)]
        self.traces, self.time = np.zeros((ROWS, len(self.receivers)), model.dtype), np.zeros(1)

    def level(self, step: int) -> np.ndarray:
        return self.levels[step % len(self.levels)]

    def advance(self, step: int) -> None:
        owned, after = self.model.owned, self.level(step + 1)
        self.model.advance(self.level(step - 1), self.level(step), after)
        self.image[owned] += after[owned]
        self.traces[step % ROWS] += after[owned][tuple((self.receivers - np.transpose(self.box)[0]).T)]
        self.time += 0.1

    def digests(self, step: int, box: Box) -> dict[str, str]:
        """Of a box within its own."""
        part = tuple(slice(low - first, high - first) for (low, high), (first, _) in zip(box, self.box))
        fields = {"u": self.level(step), "before": self.level(step - 1), "image": self.image}
        columns = self.model.receivers_in(box)[self.model.receivers_in(self.box)]
        return {name: digest(array[self.model.owned][part]) for name, array in fields.items()} | {
            "traces": digest(self.traces[:, columns]), "time": digest(self.time)}


def wrap_around(model: Model, array: np.ndarray) -> None:
    for axis in np.flatnonzero(model.periodic):
        turned, ghost = np.moveaxis(array, axis, 0), model.ghost
        turned[:ghost], turned[-ghost:] = turned[-2 * ghost:-ghost], turned[ghost:2 * ghost]


def answer(seed: int, questions: list[tuple[int, Box]]) -> list[dict[str, str]]:
    """The questions come in the order of their steps."""
    model, done, answers = Model(seed), 0, []
    whole = State(model, [[0, cells] for cells in model.shape])
    for level in 0, 1:
        whole.level(-level)[model.owned] = model.initial(level)
    for wanted, box in questions:
        for step in range(done, wanted):
            wrap_around(model, whole.level(step))
            whole.advance(step)
        answers.append(whole.digests(done := wanted, box))
    return answers


if __name__ == "__main__":
    print(json.dumps(answer(*json.load(sys.stdin))))
