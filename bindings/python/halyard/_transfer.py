"""Puts, gets and atomics, and their ordering."""
from __future__ import annotations

import threading
from typing import Any, Iterable, Iterator, Literal

import numpy as np

from . import _job
from ._arrays import Array, checked, first_element
from ._errors import check, result_of
from ._library import BYTES, WORDS, choose, ffi, from_buffer, lib
from ._memory import SIGNAL, bits_of, word_of

SignalOp = Literal["set", "add"]
AtomicOp = Literal["set", "add", "wrapping_add", "and", "or", "xor", "compare_swap", "read"]

_SIGNAL_OPS = {"set": lib.HALYARD_SIGNAL_SET, "add": lib.HALYARD_SIGNAL_ADD}
_ARRAY = np.ndarray
_put, _put_signal, _quiet_at_once = lib.halyard_put, lib.halyard_put_signal, lib.halyard_private_quiet_at_once
_ATOMIC_OPS = {name: getattr(lib, f"HALYARD_ATOMIC_{name.upper()}")
               for name in ("set", "add", "and", "or", "xor", "compare_swap", "read")} | {"wrapping_add": lib.HALYARD_ATOMIC_ADD}


def _check_pair(remote: Array, local: Array, local_name: str, writable: bool) -> bool:
    """Returns whether both are single blocks of memory."""
    checked(remote, "the symmetric array")
    checked(local, local_name, writable)
    if remote.dtype != local.dtype:
        raise TypeError(f"the symmetric array holds {remote.dtype}, but {local_name} holds {local.dtype}")
    if remote.shape != local.shape:
        raise ValueError(f"the symmetric array has the shape {remote.shape}, but {local_name} has {local.shape}")
    return remote.flags.c_contiguous and local.flags.c_contiguous


def _meet(remote: Array, local: Array, rank: int) -> bool:
    """Whether one part of a transfer could overwrite another. The library sees to an overlap within one."""
    return remote.ndim > 2 and np.may_share_memory(remote, local) and rank == _job.rank()


def _strided_parts(remote: Array, local: Array) -> Iterator[tuple[Any, Any, Any]]:
    """Yields pointers to both arrays with a halyard_strides, which describes two axes of blocks: once if that covers
    the arrays, and otherwise for each index of the further axes."""
    axes = sorted(((far, near, length) for far, near, length in zip(remote.strides, local.strides, remote.shape)
                   if length > 1))
    if any(far <= 0 or near < 0 for far, near, _ in axes):
        raise ValueError("an array with a negative stride cannot be transferred in place")
    block = remote.itemsize
    while axes and axes[0][:2] == (block, block):
        block *= axes.pop(0)[2]
    far_strides, near_strides, counts = zip(*(axes[:2] + [(0, 0, 1)] * 2)[:2])
    strides = ffi.new("halyard_strides*", [block, counts, near_strides, far_strides])
    far_first, near_first, outer = first_element(remote), first_element(local), axes[2:]
    for index in np.ndindex(*(length for _, _, length in outer)):
        yield (far_first + sum(at * axis[0] for at, axis in zip(index, outer)),
               near_first + sum(at * axis[1] for at, axis in zip(index, outer)), strides)


class Context:
    """A stream of operations, fenced and completed apart from other streams.

    The module's :func:`put`, :func:`get` and the rest are the methods of the default context. ``target``, ``signal``
    and ``word`` are views of this rank's symmetric arrays, and name the same elements at ``rank``. Views may be
    strided. Both sides must have the same shape and dtype: nothing is converted or broadcast.
    """

    def __init__(self, _handle: Any = None) -> None:
        self._handle = result_of("halyard_context", lib.halyard_context_create) if _handle is None else _handle
        self._lock = threading.Lock()
        self._in_use: list[tuple[int, Array]] = []  # by non-blocking calls, with their ranks
        _job.open_contexts.add(self)

    def close(self) -> None:
        """Completes the context's operations, and destroys it."""
        status = lib.halyard_context_destroy(self._handle)
        _job.open_contexts.discard(self)
        check(status)

    def __enter__(self) -> Context:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def put(self, target: Array, source: Array, rank: int, *, signal: Array | None = None, value: int = 1,
            op: SignalOp = "set", blocking: bool = True) -> None:
        """Copies ``source`` into ``target`` at ``rank``, and then, once all of it has landed, updates ``signal`` there.

        It returns when ``source`` may be changed, which says nothing about arrival. With ``blocking=False``, leave
        ``source`` alone until the next :meth:`quiet`.
        """
        # The usual case, in as few steps as possible. Whatever is unusual or wrong falls through to the general one.
        try:
            if usual := blocking and target.dtype is source.dtype and target.shape == source.shape:
                far, near = from_buffer(BYTES, target), from_buffer(BYTES, source)
                if signal is not None:
                    usual = signal.dtype is SIGNAL and signal.shape == (1,) and value >= 0
                    word, how = from_buffer(WORDS, signal), _SIGNAL_OPS[op]
        except (AttributeError, KeyError, TypeError, ValueError):
            usual = False
        if usual and type(source) is _ARRAY and type(target) is _ARRAY:
            if status := (_put(self._handle, far, near, len(near), rank) if signal is None else
                          _put_signal(self._handle, far, near, len(near), word, value, how, rank)):
                check(status)
            return

        update = (ffi.NULL, 0, 0) if signal is None else (
            word_of(signal, "the signal"), bits_of(value, signal, op), choose("op", op, _SIGNAL_OPS))
        if not _check_pair(target, source, "the source", writable=False):
            source = source.copy() if _meet(target, source, rank) else source
            *earlier, last = _strided_parts(target, source)
            for far, near, strides in earlier:
                check(lib.halyard_put_strided(self._handle, far, near, strides, ffi.NULL, 0, 0, rank))
            if earlier and signal is not None:
                self.fence()
            check(lib.halyard_put_strided(self._handle, *last, *update, rank))
            return
        data = self._handle, first_element(target), first_element(source), source.nbytes
        if signal is None:
            status = (lib.halyard_put if blocking else lib.halyard_put_nbi)(*data, rank)
        else:
            status = (lib.halyard_put_signal if blocking else lib.halyard_put_signal_nbi)(*data, *update, rank)
        self._finish(status, blocking, rank, source)

    def signal(self, signal: Array, value: int, rank: int, op: SignalOp = "set") -> None:
        """Updates ``signal`` at ``rank``, with no data."""
        check(lib.halyard_put_signal(self._handle, ffi.NULL, ffi.NULL, 0, word_of(signal, "the signal"),
                                     bits_of(value, signal, op), choose("op", op, _SIGNAL_OPS), rank))

    def get(self, target: Array, rank: int, out: Array | None = None, *, blocking: bool = True) -> Array:
        """Copies ``target`` at ``rank`` into ``out``, or into a new array, and returns that.

        With ``blocking=False`` it is filled by the next :meth:`quiet`.
        """
        if out is None:
            out = np.empty_like(checked(target, "the symmetric array"))
        try:  # as in put
            if usual := blocking and type(target) is _ARRAY and target.dtype is out.dtype and target.shape == out.shape:
                far, near = from_buffer(BYTES, target), from_buffer(BYTES, out, True)
        except (AttributeError, BufferError, TypeError, ValueError):
            usual = False
        if usual and not out.dtype.hasobject:
            check(lib.halyard_get(self._handle, near, far, len(near), rank))
            return out
        if not _check_pair(target, out, "out", writable=True):
            if _meet(target, out, rank):
                np.asarray(out)[...] = self.get(target, rank, np.empty(out.shape, out.dtype))
                return out
            for far, near, strides in _strided_parts(target, out):
                check(lib.halyard_get_strided(self._handle, near, far, strides, rank))
            return out
        status = (lib.halyard_get if blocking else lib.halyard_get_nbi)(
            self._handle, first_element(out), first_element(target), out.nbytes, rank)
        self._finish(status, blocking, rank, out)
        return out

    def atomic(self, op: AtomicOp, word: Array, rank: int, operand: int = 0, *, expected: int = 0) -> int:
        """Updates a word of 32 or 64 bits at ``rank`` exactly once, and returns its old value.

        ``"compare_swap"`` sets it to ``operand`` if it equals ``expected``. An ``"add"`` whose total does not fit raises
        OverflowError, once the word has wrapped around. A ``"wrapping_add"`` does not raise.
        """
        pointer = word_of(word, "the word", (4, 8))
        old, mask = np.empty(1, word.dtype), (1 << 8 * word.itemsize) - 1
        check(lib.halyard_atomic(self._handle, choose("op", op, _ATOMIC_OPS), pointer, word.itemsize,
                                 bits_of(operand, word, op) & mask, bits_of(expected, word) & mask, first_element(old), rank))
        value = int(old[0])
        lowest = ~(mask >> 1) if word.dtype.kind == "i" else 0
        if op == "add" and not 0 <= value + int(operand) - lowest <= mask:
            raise OverflowError(f"{value} + {operand} does not fit in {word.dtype}, so the word at rank {rank} has wrapped around; "
                                "use a wider dtype, or 'wrapping_add'")
        return value

    def fence(self) -> None:
        """At each target, earlier puts, signals and atomics land before later ones. It does not wait."""
        check(lib.halyard_fence(self._handle))

    def quiet(self, ranks: Iterable[int] | None = None) -> None:
        """Returns when the earlier operations, or those with ``ranks``, are complete and visible to every process."""
        if ranks is None and not self._in_use and (status := _quiet_at_once(self._handle)) != -1:
            return check(status) if status else None  # there was no wait, for Ctrl-C to end
        listed = None if ranks is None else list(ranks)
        covered = self._in_use_with(listed)
        status = (lib.halyard_quiet(self._handle) if listed is None else
                  lib.halyard_quiet_ranks(self._handle, listed, len(listed)))
        self._release(covered, status)

    def _finish(self, status: int, blocking: bool, rank: int, array: Array) -> None:
        if not blocking:
            with self._lock:
                self._in_use.append((rank, array))
        check(status)

    def _in_use_with(self, ranks: list[int] | None) -> list[tuple[int, Array]]:
        with self._lock:
            return [entry for entry in self._in_use if ranks is None or entry[0] in ranks]

    def _release(self, covered: list[tuple[int, Array]], status: int) -> None:
        """Lets go of the arrays after a quiet or a barrier. One that finds a failed peer is done with them too."""
        if covered and status in (lib.HALYARD_OK, lib.HALYARD_PEER_FAILED):
            done = {id(entry) for entry in covered}
            with self._lock:
                self._in_use = [entry for entry in self._in_use if id(entry) not in done]
        check(status)


default_context = Context(ffi.NULL)
