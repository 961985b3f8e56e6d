"""Waiting for words in this process's symmetric memory."""
from __future__ import annotations

import itertools
import math
import signal as signals
import sys
import threading
import time
from typing import Any, Callable, Iterable, Literal, Sequence, Tuple

import numpy as np

from ._arrays import Array
from ._errors import Cause, check, mismatch
from ._group import Group, world
from ._job import rank
from ._library import WORDS, choose, ffi, from_buffer, lib, sized
from ._memory import SIGNAL, bits_of, word_of

Compare = Literal["==", "!=", ">", ">=", "<", "<="]
Condition = Tuple[Array, Compare, int]

_COMPARES = {"==": lib.HALYARD_EQ, "!=": lib.HALYARD_NE, ">": lib.HALYARD_GT, ">=": lib.HALYARD_GE,
             "<": lib.HALYARD_LT, "<=": lib.HALYARD_LE}
_WORD_TYPES = {(kind, size): getattr(lib, f"HALYARD_WORD_{kind.upper()}{8 * size}") for kind in "ui" for size in (2, 4, 8)}
# A wait returns to Python this often, so that signal handlers run and Ctrl-C leaves the job usable.
_SLICE_SECONDS = 0.1
# When a wait gives up on ranks that have all finalized. It leaves a Ctrl-C in one of them time to be reported first.
_ABANDONED_SECONDS = 6
# A last slice that takes so long has let go the members that waited for this one at a save. The wait then begins again, as in C.
_RELEASE_SECONDS = 1
_DEFAULT_OPTIONS = sized("halyard_wait_options", timeout_ns=int(1e9 * _SLICE_SECONDS), is_slice=1)
_wait_numbers = itertools.count(2)  # for is_slice
_new, _WORD = ffi._backend.newp, ffi.typeof("uint64_t*")


def _conditions(conditions: Sequence[Condition]) -> Any:
    return ffi.new("halyard_condition[]", [
        (word_of(word, "the word", (2, 4, 8)), bits_of(value, word), choose("the comparison", compare, _COMPARES),
         _WORD_TYPES[word.dtype.kind, word.itemsize]) for word, compare, value in conditions])


def _is_the_only_thread() -> bool:
    """Only Python's threads could write, and not NumPy's or MPI's."""
    return sum(thread.name != "halyard-interrupt" for thread in threading.enumerate()) == 1


def _handles_signals() -> bool:
    handlers = map(signals.getsignal, range(1, signals.NSIG))
    return any(callable(handler) and handler is not signals.default_int_handler for handler in handlers)


def _is_cancelled() -> bool:
    """Whether the caller is an asyncio task that is to end at its next await. That is all that Ctrl-C does under asyncio.run."""
    try:
        return bool(sys.modules["asyncio"].current_task()._must_cancel)
    except (KeyError, RuntimeError, AttributeError):  # it is no task
        return False


def _require_a_writer(began: float, listed: list[int] | None) -> None:
    """For a wait with no timeout, after a slice has timed out."""
    details = lib.halyard_last_error()
    if details.cause != lib.HALYARD_CAUSE_LEFT or time.monotonic() - began < _ABANDONED_SECONDS:
        return
    depends_on_itself = listed is None or rank() in listed
    if not depends_on_itself or _is_the_only_thread():
        error = mismatch(ffi.string(details.message).decode())
        error.rank, error.incarnation, error.cause = details.rank, details.incarnation, Cause.LEFT
        raise error


def _call(function: Callable[[Any], Any], ranks: Iterable[int] | None, group: Group, timeout: float | None,
          spent: float = 0) -> None:
    """Calls `function` with wait options, again after each slice of the timeout, of which `spent` has passed already."""
    if ranks is None and group is world and timeout is None:
        if (status := function(_DEFAULT_OPTIONS)) != lib.HALYARD_TIMED_OUT:
            return check(status)
    options = sized("halyard_wait_options", group=group._handle)
    listed = None if ranks is None else list(ranks)
    if listed is not None:
        options.ranks = kept = ffi.new("int[]", listed or 1)  # noqa: F841, it owns the memory
        options.rank_count = len(listed)
    left = math.inf if timeout is None else timeout - spent
    began, number, is_alone = time.monotonic(), next(_wait_numbers), False
    deadline, again = began + left, left + spent - _RELEASE_SECONDS / 2
    while True:
        options.timeout_ns = max(1, int(1e9 * min(left, _SLICE_SECONDS)))
        options.is_slice, called = number if is_alone else left > _SLICE_SECONDS, time.monotonic()
        status = function(options)
        if not options.is_slice and again > 0 and time.monotonic() - called > _RELEASE_SECONDS:
            deadline, again = time.monotonic() + again, 0
        if status != lib.HALYARD_TIMED_OUT or ((left := deadline - time.monotonic()) <= 0 and not options.is_slice):
            return check(status)
        if _is_cancelled():
            raise sys.modules["asyncio"].CancelledError
        if left == math.inf:
            _require_a_writer(began, listed)
            is_alone = _is_the_only_thread() and not _handles_signals()


def wait(signal: Array, compare: Compare, value: int, *, ranks: Iterable[int] | None = None, group: Group = world,
         timeout: float | None = None) -> int:
    """Waits until ``signal compare value`` holds, and returns the value that satisfied it.

    It raises :class:`PeerFailed` if one of ``ranks``, or else a member of ``group``, has failed, and :class:`TimedOut`
    after ``timeout`` seconds.
    """
    if not (isinstance(signal, np.ndarray) and signal.dtype == SIGNAL and signal.size == 1):
        word_of(signal, "the signal")
        raise TypeError("a signal is a uint64; wait_any takes other integers")
    word, how, seen = from_buffer(WORDS, signal), choose("the comparison", compare, _COMPARES), _new(_WORD)
    _call(lambda options: lib.halyard_wait(word, how, value, options, seen), ranks, group, timeout)
    return int(seen[0])


def wait_any(conditions: Sequence[Condition], *, ranks: Iterable[int] | None = None, group: Group = world,
             timeout: float | None = None) -> int:
    """Waits until one ``(word, compare, value)`` holds, and returns the index of the first that does."""
    listed, index = _conditions(conditions), ffi.new("size_t*")
    _call(lambda options: lib.halyard_wait_any(listed, len(listed), options, index), ranks, group, timeout)
    return int(index[0])


def wait_all(conditions: Sequence[Condition], *, ranks: Iterable[int] | None = None, group: Group = world,
             timeout: float | None = None) -> None:
    """Waits until each ``(word, compare, value)`` has been seen to hold."""
    listed, index, ranks = _conditions(conditions), ffi.new("size_t*"), None if ranks is None else list(ranks)
    began = time.monotonic()
    if not conditions:
        _call(lambda options: lib.halyard_wait_all(listed, 0, options), ranks, group, timeout)
    # One call of the library's would forget, at the end of each slice, which conditions it had seen.
    for left in range(len(listed), 0, -1):
        _call(lambda options: lib.halyard_wait_any(listed, left, options, index), ranks, group, timeout, time.monotonic() - began)
        listed[index[0]] = listed[left - 1]
        if timeout and time.monotonic() - began > timeout + _RELEASE_SECONDS - _SLICE_SECONDS:  # that wait has begun again
            began += timeout + _RELEASE_SECONDS


def test(word: Array, compare: Compare, value: int, *, ranks: Iterable[int] | None = None, group: Group = world) -> bool:
    """Whether ``word compare value`` holds now. It does not wait."""
    listed, met = _conditions([(word, compare, value)]), ffi.new("int*")
    _call(lambda options: lib.halyard_test_all(listed, 1, options, met), ranks, group, None)
    return bool(met[0])
