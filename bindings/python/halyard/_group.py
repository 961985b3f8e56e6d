"""Groups of ranks, their collective calls, and recovery."""
from __future__ import annotations

import zlib
from typing import Any, Iterable, Literal, overload

import numpy as np
from numpy.typing import ArrayLike

from ._arrays import Array, checked, contiguous, first_element, signature
from ._errors import Cause, CollectiveArguments, Mismatch, PeerFailed, check, mismatch, result_of
from ._job import foreign_ranks, is_out
from ._library import choose, ffi, lib
from ._transfer import default_context

Reduction = Literal["sum", "min", "max"]

_REDUCTIONS = {"sum": lib.HALYARD_SUM, "min": lib.HALYARD_MIN, "max": lib.HALYARD_MAX}
_TYPES = {np.dtype(name): getattr(lib, f"HALYARD_{c_name}") for name, c_name in {
    "int32": "INT32", "uint32": "UINT32", "int64": "INT64", "uint64": "UINT64", "float32": "FLOAT", "float64": "DOUBLE",
    "complex64": "FLOAT", "complex128": "DOUBLE"}.items()}


class Group:
    """Some of the job's ranks. :data:`world` is all of them. A *member* is a position in the group.

    Making one is collective over ``ranks`` alone, which each of them lists in the same order. ``tag`` tells apart
    groups with the same list. A group made ``within`` another breaks whenever that one does.
    """

    _handle: Any

    def __init__(self, ranks: Iterable[int], tag: int = 0, *, within: Group | None = None) -> None:
        known_tag = int(tag) % 2 ** 64 if isinstance(tag, (int, np.integer)) else 0
        with CollectiveArguments(lib.halyard_group_create, ffi.NULL, 0, known_tag, ffi.NULL):
            listed, tag = ffi.new("int[]", list(ranks)), int(ffi.new("uint64_t*", tag)[0])
            parent = [] if within is None else [within._handle]
        create = lib.halyard_group_create if within is None else lib.halyard_group_create_within
        self._handle = result_of("halyard_group", create, *parent, listed, len(listed), tag)

    def close(self) -> None:
        """Destroys the group. Close its halo, grid and checkpoint objects first."""
        check(lib.halyard_group_destroy(self._handle))

    @property
    def size(self) -> int:
        """How many members it has."""
        return int(result_of("int", lib.halyard_group_size, self._handle))

    @property
    def member(self) -> int:
        """The caller's position."""
        return int(result_of("int", lib.halyard_group_member, self._handle))

    def rank_of(self, member: int) -> int:
        """A member's rank in the job."""
        return int(result_of("int", lib.halyard_group_rank_of, self._handle, member))

    def sync(self) -> None:
        """Returns once every member has entered. It completes no writes."""
        check(lib.halyard_sync(self._handle))

    def barrier(self) -> None:
        """Completes the default context's operations with the members, and then syncs."""
        covered = default_context._in_use and default_context._in_use_with([*map(self.rank_of, range(self.size))])
        default_context._release(list(covered), lib.halyard_barrier(self._handle))

    def broadcast(self, array: Array, root: int = 0) -> Array:
        """Overwrites ``array`` with that of the member ``root``, and returns it. Its dtype and shape must agree."""
        with self._arguments(lib.halyard_broadcast, ffi.NULL, 0, -1):
            pointer = contiguous(array, "the array", writable=True)
            root = int(ffi.new("int*", root)[0])
        self._agree("broadcast", array)
        check(lib.halyard_broadcast(self._handle, pointer, array.nbytes, root))
        return array

    def allgather(self, mine: ArrayLike, out: Array | None = None) -> Array:
        """Returns every member's value, stacked along a new first axis. Their dtypes and shapes must agree."""
        with self._arguments(lib.halyard_allgather, ffi.NULL, ffi.NULL, 1):
            array = _value(mine)
            out = _output(out, (self.size, *array.shape), array.dtype)
        self._agree("allgather", array)
        check(lib.halyard_allgather(self._handle, first_element(array), first_element(out), array.nbytes))
        return out

    @overload
    def allreduce(self, mine: float, op: Reduction = "sum") -> float: ...
    @overload
    def allreduce(self, mine: Array, op: Reduction = "sum", out: Array | None = None) -> Array: ...

    def allreduce(self, mine: Any, op: Reduction = "sum", out: Array | None = None) -> Any:
        """Combines a number or an array, element by element. Every member gets the same bits. ``out`` may be ``mine``.

        A sum of integers that does not fit their dtype, which is int64 for Python's own, raises OverflowError. Only
        NumPy's unsigned integers wrap around, as a checksum needs.
        """
        with self._arguments():
            array = _value(mine)
            kind = array.dtype.kind
            if array.dtype not in _TYPES or (kind == "c" and op != "sum"):
                raise TypeError(f"there is no {op} of {array.dtype}; use an integer or a float of 32 or 64 bits")
            reduction, result = choose("op", op, _REDUCTIONS), _output(out, array.shape, array.dtype)
        may_overflow = False
        if kind != "f" or array.ndim > 1:  # or else the library's own comparison of type and count is enough
            is_exact = kind == "i" or (kind == "u" and not isinstance(mine, (np.ndarray, np.generic)))
            largest = max(-int(array.min()), int(array.max())) if is_exact and op == "sum" and array.size else 0
            may_overflow = self._agree(op, np.atleast_1d(array), largest > 0 and largest * self.size > np.iinfo(array.dtype).max)
        if may_overflow:
            result[...] = self._exact_sum(array)
        else:
            self._reduce(array, result, reduction)
        return result.item() if np.isscalar(mine) and out is None else result

    def _arguments(self, function: Any = None, *invalid: Any) -> CollectiveArguments:
        """Each of the calls that carry data begins with a reduction, unless the group is mixed."""
        if function and self._is_mixed():
            return CollectiveArguments(function, self._handle, *invalid)
        return CollectiveArguments(lib.halyard_allreduce, self._handle, ffi.NULL, ffi.NULL, 1, 0, 0)

    def _reduce(self, array: Array, result: Array, reduction: int) -> None:
        check(lib.halyard_allreduce(self._handle, first_element(array), first_element(result),
                                    array.size * (2 if array.dtype.kind == "c" else 1), _TYPES[array.dtype], reduction))

    def _is_mixed(self) -> bool:
        """Whether a member is in another language. Only what C compares can then be compared."""
        return bool(foreign_ranks) and any(self.rank_of(member) in foreign_ranks for member in range(self.size))

    def _agree(self, call: str, array: Array, flag: bool = False) -> bool:
        """Raises at every member unless their arrays have one dtype and shape. Returns whether any has set ``flag``."""
        if self._is_mixed():
            return False
        mine = signature(array.dtype, array.shape) << 32 | zlib.crc32(call.encode())
        words = np.array([mine, -mine, flag], np.int64)
        self._reduce(words, words, lib.HALYARD_MAX)
        if words[0] != -words[1]:
            raise mismatch(f"the members differ in the call, or in the dtype or shape of its array: here it is the {call} "
                           f"of {array.shape} {array.dtype}; values are never converted")
        return bool(words[2])

    def _exact_sum(self, array: Array) -> Array:
        """Sums the high and the low 32 bits apart, which cannot overflow."""
        wide = array.reshape(-1).astype(array.dtype.kind + "8")
        halves = np.array([wide >> 32, wide & 0xFFFFFFFF], np.int64)
        self._reduce(halves, halves, lib.HALYARD_SUM)
        sums, limits = (halves[0].astype(object) << 32) + halves[1].astype(object), np.iinfo(array.dtype)
        for total in sums.min(), sums.max():
            if not limits.min <= total <= limits.max:
                raise OverflowError(f"the sum {total} does not fit in {array.dtype}")
        return np.array(sums, array.dtype).reshape(array.shape)

    def recover(self) -> bool:
        """Waits for the replacements of failed members, and resets the group. Collective, replacements included.

        It tries again if another member fails meanwhile. It returns False if a member has already finalized. Reset your
        own signals afterwards, and pass a barrier before any put. :meth:`Checkpoint.run` calls it for you.
        """
        while True:
            try:
                check(lib.halyard_recover(self._handle))
                return True
            except PeerFailed:
                if is_out():
                    raise
            except Mismatch as error:
                if error.cause != Cause.LEFT:
                    raise
                return False


def _value(mine: ArrayLike) -> Array:
    if isinstance(mine, np.ma.MaskedArray) and np.any(mine.recordmask):
        raise TypeError("the value has masked elements, which would be sent without their mask; use its filled()")
    return checked(np.asarray(mine, order="C"), "the value")


def _output(out: Array | None, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
    if out is None:
        return np.empty(shape, dtype)
    contiguous(out, "out", writable=True)
    if (out.shape, out.dtype) != (shape, dtype):
        raise ValueError(f"out must be {shape} of {dtype}, not {out.shape} of {out.dtype}")
    return out


world = Group.__new__(Group)
world._handle = ffi.NULL
