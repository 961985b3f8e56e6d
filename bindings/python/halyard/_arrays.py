"""Passing NumPy arrays to C, and C's memory to NumPy, without copies."""
from __future__ import annotations

import math
import zlib
from typing import Any, Sequence, Union

import numpy as np
from numpy.typing import DTypeLike, NDArray

from ._library import BYTES, ffi, from_buffer

Array = NDArray[Any]
Shape = Union[int, Sequence[int]]


def checked(array: Any, what: str, writable: bool = False) -> Array:
    """Refuses what a conversion would silently copy, since the library must work on the caller's own memory."""
    if not isinstance(array, np.ndarray):
        hint = "; index with a slice, as in a[i:i + 1], to get a view" if isinstance(array, np.generic) else ""
        raise TypeError(f"{what} must be a NumPy array, not {type(array).__name__}{hint}")
    if array.dtype.hasobject:
        raise TypeError(f"{what} holds Python objects, which mean nothing in another process")
    if writable and not array.flags.writeable:
        raise ValueError(f"{what} is read-only")
    return array


def first_element(array: Array) -> Any:
    """A pointer to the element whose indices are all 0."""
    if array.flags.c_contiguous and array.dtype.kind not in "mM":  # times have no buffer interface
        return from_buffer(BYTES, array)
    return ffi.cast("char*", array.ctypes.data)


def address_of(array: Array) -> int:
    return int(array.__array_interface__["data"][0])


def layout_of(array: Array) -> tuple[tuple[int, ...], tuple[int, ...], np.dtype[Any]]:
    return array.shape, array.strides, array.dtype


def contiguous(array: Any, what: str, writable: bool = False) -> Any:
    """A pointer to an array that must be one block in C order."""
    if type(array) is np.ndarray and not array.dtype.hasobject:
        try:
            return from_buffer(BYTES, array, writable)
        except (BufferError, ValueError):
            pass  # what follows says why
    if not checked(array, what, writable).flags.c_contiguous:
        raise ValueError(f"{what} must be contiguous, in C order")
    return first_element(array)


def as_shape(shape: Shape) -> tuple[int, ...]:
    lengths = tuple(int(length) for length in np.atleast_1d(shape))
    if any(length < 0 for length in lengths):
        raise ValueError(f"the shape {lengths} has a negative length")
    return lengths


def bytes_for(shape: Shape, dtype: DTypeLike) -> int:
    if np.dtype(dtype).hasobject:
        raise TypeError("Python objects mean nothing in another process")
    return math.prod(as_shape(shape)) * np.dtype(dtype).itemsize


def view(pointer: Any, shape: Shape, dtype: DTypeLike) -> Array:
    """An array over memory that the library owns."""
    size = bytes_for(shape, dtype)
    return np.ndarray(as_shape(shape), dtype, buffer=ffi.buffer(pointer, size)) if size else np.empty(shape, dtype)


def signature(dtype: DTypeLike, lengths: tuple[int, ...]) -> int:
    """A number of 30 bits that differs between two arrays whose bytes mean different things, in any process."""
    dtype = np.dtype(dtype)
    return zlib.crc32(f"{np.dtype((np.void, dtype)) if dtype.names else dtype.str} {lengths}".encode()) >> 2
