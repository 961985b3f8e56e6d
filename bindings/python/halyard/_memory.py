"""Symmetric arrays: each rank has its own, and names a peer's by its own."""
from __future__ import annotations

from typing import Any

import numpy as np
from numpy.typing import DTypeLike

from . import _job
from ._arrays import Array, Shape, bytes_for, contiguous, view
from ._errors import CollectiveArguments, check, result_of
from ._library import ffi, lib


SIGNAL = np.dtype("uint64")


def zeros(shape: Shape, dtype: DTypeLike = float) -> Array:
    """Allocates a symmetric array. Collective over the job, with equal arguments everywhere.

    It is not garbage-collected, since freeing is collective too.
    """
    with CollectiveArguments(lib.halyard_alloc, 0, 0, ffi.NULL):
        size = max(1, bytes_for(shape, dtype))
    pointer = result_of("void*", lib.halyard_alloc, size, 0)
    return view(pointer, shape, dtype)


def signals(count: int = 1) -> Array:
    """Allocates signal words, which are 0. Collective. Name one of several by a slice, as in ``words[i:i + 1]``."""
    return zeros(count, SIGNAL)


def free(array: Array) -> None:
    """Frees an array from :func:`zeros` or :func:`signals`. Collective. No view of it may be used afterwards."""
    with CollectiveArguments(lib.halyard_free, ffi.NULL):
        pointer = contiguous(array, "the array")
    if array.nbytes:
        check(lib.halyard_free(pointer))


def register(array: Array) -> None:
    """Makes an existing array symmetric until :func:`finalize`. Collective, with equal sizes everywhere."""
    with CollectiveArguments(lib.halyard_register, ffi.NULL, 1):
        pointer = contiguous(array, "the array", writable=True)
    check(lib.halyard_register(pointer, array.nbytes))
    _job._keep_alive.append(array)


def word_of(array: Any, what: str, widths: tuple[int, ...] = (8,)) -> Any:
    """A pointer to an array that must be one integer."""
    pointer = contiguous(array, what)
    if array.size != 1 or array.dtype.kind not in "iu" or array.itemsize not in widths or not array.dtype.isnative:
        raise TypeError(f"{what} must be one integer of {' or '.join(str(8 * width) for width in widths)} bits, "
                        f"not an array of {array.size} {array.dtype}")
    return ffi.cast("uint64_t*", pointer)


def bits_of(value: int, word: Array, op: str = "set") -> int:
    """An integer as the C API takes it, after checking that it means the same in the word's type."""
    bits, value, is_signed = 8 * word.itemsize, value.__index__(), word.dtype.kind == "i"
    is_mask = op in ("and", "or", "xor")
    lowest = -(1 << bits - 1) if is_signed or is_mask or op in ("add", "wrapping_add") else 0
    if not lowest <= value < 1 << bits - (is_signed and not is_mask):
        raise OverflowError(f"{value} does not fit in {word.dtype}")
    return value & (1 << 64) - 1
