"""Groups of ranks, their collective calls, and recovery."""
from __future__ import annotations

from typing import Any, Iterable, Literal, overload

import numpy as np
from numpy.typing import ArrayLike

from ._arrays import Array, checked, contiguous, first_element
from ._errors import Cause, Mismatch, PeerFailed, check, result_of
from ._job import is_out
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
        listed = list(ranks)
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
        """Overwrites ``array`` with that of the member ``root``, and returns it."""
        check(lib.halyard_broadcast(self._handle, contiguous(array, "the array", writable=True), array.nbytes, root))
        return array

    def allgather(self, mine: ArrayLike, out: Array | None = None) -> Array:
        """Returns every member's value, stacked along a new first axis."""
        array = checked(np.asarray(mine, order="C"), "the value")
        out = _output(out, (self.size, *array.shape), array.dtype)
        check(lib.halyard_allgather(self._handle, first_element(array), first_element(out), array.nbytes))
        return out

    @overload
    def allreduce(self, mine: float, op: Reduction = "sum") -> float: ...
    @overload
    def allreduce(self, mine: Array, op: Reduction = "sum", out: Array | None = None) -> Array: ...

    def allreduce(self, mine: Any, op: Reduction = "sum", out: Array | None = None) -> Any:
        """Combines a number or an array, element by element. Every member gets the same bits. ``out`` may be ``mine``."""
        array = np.asarray(mine, order="C")
        is_complex = array.dtype.kind == "c"
        if array.dtype not in _TYPES or (is_complex and op != "sum"):
            raise TypeError(f"there is no {op} of {array.dtype}; use an integer or a float of 32 or 64 bits")
        result = _output(out, array.shape, array.dtype)
        check(lib.halyard_allreduce(self._handle, first_element(array), first_element(result),
                                    array.size * (2 if is_complex else 1), _TYPES[array.dtype],
                                    choose("op", op, _REDUCTIONS)))
        return result.item() if np.isscalar(mine) and out is None else result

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


def _output(out: Array | None, shape: tuple[int, ...], dtype: np.dtype[Any]) -> Array:
    if out is None:
        return np.empty(shape, dtype)
    contiguous(out, "out", writable=True)
    if (out.shape, out.dtype) != (shape, dtype):
        raise ValueError(f"out must be {shape} of {dtype}, not {out.shape} of {out.dtype}")
    return out


world = Group.__new__(Group)
world._handle = ffi.NULL
