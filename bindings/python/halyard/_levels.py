"""Time levels, which take turns by the step's number."""
from __future__ import annotations

import itertools
import operator
from typing import Iterator, SupportsIndex

import numpy as np

from ._arrays import Array, checked, layout_of


class Levels:
    """The arrays that hold one quantity at successive steps. ``levels[step]`` is that of the step, for any integer.

    With two arrays, ``levels[step + 1]`` and ``levels[step - 1]`` are both the other one. Nothing is ever swapped, so a
    program that goes on from a checkpoint finds each level by the step's number alone. Give the whole object to
    :meth:`Grid.add_field`, and to a :class:`Checkpoint` as one entry.
    """

    def __init__(self, *arrays: Array) -> None:
        if len({layout_of(checked(array, "each level")) for array in arrays}) != 1:
            raise ValueError("give one array for each level, all with the same shape, strides and dtype")
        if any(np.shares_memory(*pair) for pair in itertools.combinations(arrays, 2)):
            raise ValueError("two levels share memory; make an array for each")
        self._arrays = arrays

    def __getitem__(self, step: SupportsIndex) -> Array:
        return self._arrays[operator.index(step) % len(self._arrays)]

    def __setitem__(self, step: SupportsIndex, array: Array) -> None:
        if array is not self[step]:  # levels[step] += 1 assigns the level to itself
            raise TypeError("a level cannot be replaced; write into it, as in levels[step][...] = values")

    def __len__(self) -> int:
        return len(self._arrays)

    def __iter__(self) -> Iterator[Array]:
        return iter(self._arrays)
