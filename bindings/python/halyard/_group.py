"""Groups of ranks, and their collective calls."""
from __future__ import annotations

import functools
import math
from typing import Any, Iterable, Literal, overload

import numpy as np
from numpy.typing import ArrayLike

from ._arrays import Array, contiguous, signature
from ._errors import CollectiveArguments, Mismatch, check, result_of
from ._job import foreign_ranks
from ._library import choose, ffi, lib
from ._transfer import default_context

Reduction = Literal["sum", "wrapping_sum", "min", "max"]

_NULL = ffi.NULL
_DOES_NOT_FIT = -1
_new, _DOUBLE = ffi._backend.newp, ffi.typeof("double*")
_REDUCTIONS = {"sum": lib.HALYARD_SUM, "wrapping_sum": lib.HALYARD_SUM, "min": lib.HALYARD_MIN, "max": lib.HALYARD_MAX}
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
        with CollectiveArguments(lib.halyard_group_create, ffi.NULL, 0, 0, ffi.NULL):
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
        if not default_context._in_use:
            return check(lib.halyard_barrier(self._handle))
        covered = default_context._in_use_with([*map(self.rank_of, range(self.size))])
        default_context._release(covered, lib.halyard_barrier(self._handle))

    def broadcast(self, array: Array, root: int = 0) -> Array:
        """Overwrites ``array`` with that of the member ``root``, and returns it. Its dtype and shape must agree."""
        try:
            pointer = contiguous(array, "the array", True)
            if type(root) is not int or root >> 31:
                root = int(ffi.new("int*", root)[0])
        except Exception:
            self._refuse()
            raise
        compared = _compared(array.dtype, array.shape)
        if status := lib.halyard_private_broadcast(self._handle, pointer, array.nbytes, root, compared, _NULL):
            _fail(status, array)
        return array

    def allgather(self, mine: ArrayLike, out: Array | None = None) -> Array:
        """Returns every member's value, stacked along a new first axis. Their dtypes and shapes must agree."""
        try:
            array, given = _value(mine)
            out, wanted = _output(out, (self.size, *array.shape), array.dtype)
        except Exception:
            self._refuse()
            raise
        compared = _compared(array.dtype, array.shape)
        if status := lib.halyard_private_allgather(self._handle, given, wanted, array.nbytes, compared, _NULL):
            _fail(status, array)
        return out

    @overload
    def allreduce(self, mine: float, op: Reduction = "sum") -> float: ...
    @overload
    def allreduce(self, mine: Array, op: Reduction = "sum", out: Array | None = None) -> Array: ...

    def allreduce(self, mine: Any, op: Reduction = "sum", out: Array | None = None) -> Any:
        """Combines a number or an array, element by element. Every member gets the same bits. ``out`` may be ``mine``.

        A sum of integers that does not fit their dtype, which is int64 for Python's own, raises OverflowError.
        A ``"wrapping_sum"`` wraps around instead, as a checksum needs.
        """
        if isinstance(mine, float) and out is None and type(op) is str and op in _REDUCTIONS:  # NumPy would double the time
            word = _new(_DOUBLE, mine)
            if status := lib.halyard_private_allreduce(self._handle, word, word, 1, lib.HALYARD_DOUBLE, _REDUCTIONS[op], _ONE_FLOAT, _NULL, 0):
                _fail(status, np.asarray(mine))
            return word[0]
        try:
            array, given = _value(mine)
            count, datatype, reduction, compared = _reduction(array.dtype, array.shape, op)
            result, wanted = _output(out, array.shape, array.dtype)
        except Exception:
            self._refuse()
            raise
        if status := lib.halyard_private_allreduce(self._handle, given, wanted, count, datatype, reduction, compared, _NULL, op == "sum"):
            if status == _DOES_NOT_FIT:
                raise OverflowError(f"the sum does not fit in {array.dtype}; use a wider dtype, or 'wrapping_sum'")
            _fail(status, array)
        return result.item() if out is None and np.isscalar(mine) else result

    def _arguments(self) -> CollectiveArguments:
        """An exception inside it breaks the group. Short calls do without it, since it would double their cost."""
        return CollectiveArguments(self._refuse)

    def _refuse(self) -> None:
        lib.halyard_broadcast(self._handle, _NULL, 0, -1)

    def _is_foreign(self, member: int | None) -> bool:
        """Whether that member is in another language."""
        return bool(foreign_ranks) and member is not None and 0 <= member < self.size and self.rank_of(member) in foreign_ranks

    def _is_mixed(self) -> bool:
        return bool(foreign_ranks) and any(map(self._is_foreign, range(self.size)))


@functools.lru_cache(1024)
def _compared(dtype: np.dtype[Any], shape: tuple[int, ...]) -> int:
    """What the members compare in a call's own messages: see src/api/binding_calls.h. To Fortran, uint8 is any bytes."""
    family = {"i": 64, "f": 128, "c": 192}.get(dtype.kind, 0) if dtype.isnative else 0
    number = family + dtype.itemsize if dtype.kind in "iufc" and dtype != np.uint8 else 0
    return 1 << 63 | signature(dtype, shape) << 32 | number


@functools.lru_cache(1024)
def _reduction(dtype: np.dtype[Any], shape: tuple[int, ...], op: str) -> tuple[int, int, int, int]:
    if dtype not in _TYPES or (dtype.kind == "c" and op in ("min", "max")):
        raise TypeError(f"there is no {op} of {dtype}; use an integer or a float of 32 or 64 bits")
    count = math.prod(shape) * (2 if dtype.kind == "c" else 1)
    return count, _TYPES[dtype], choose("op", op, _REDUCTIONS), _compared(dtype, shape or (1,))


def _fail(status: int, array: Array) -> None:
    try:
        check(status)
    except Mismatch as error:
        error.args = (f"{error}; here the array has the shape {array.shape} and the dtype {array.dtype}",)
        raise


def _value(mine: Any) -> tuple[Array, Any]:
    """It as an array, and a pointer to that."""
    if type(mine) is not np.ndarray and isinstance(mine, np.ma.MaskedArray) and np.any(mine.recordmask):
        raise TypeError("the value has masked elements, which would be sent without their mask; use its filled()")
    array = np.asarray(mine, None, "C")
    if array.ndim and not isinstance(mine, np.ndarray) and array.dtype.kind == "f" and array.size and all(
            isinstance(each, (int, np.integer)) for each in np.array(mine, object).flat):
        raise OverflowError("NumPy would round these integers to floats; give an array of the dtype that you mean")
    return array, contiguous(array, "the value")


def _output(out: Array | None, shape: tuple[int, ...], dtype: np.dtype[Any]) -> tuple[Array, Any]:
    if out is None:
        out = np.empty(shape, dtype)
    pointer = contiguous(out, "out", True)
    if out.shape != shape or out.dtype != dtype:
        raise ValueError(f"out must be {shape} of {dtype}, not {out.shape} of {out.dtype}")
    return out, pointer


_ONE_FLOAT = _compared(np.dtype(float), (1,))
world = Group.__new__(Group)
world._handle = ffi.NULL
