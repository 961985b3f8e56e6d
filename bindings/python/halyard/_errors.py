"""The exception for each status."""
from __future__ import annotations

import enum
from typing import Any

from ._library import ffi, lib


class Cause(enum.IntEnum):
    """Why a peer has failed. The values are those of ``halyard_cause``."""

    NONE = lib.HALYARD_CAUSE_NONE
    EXITED = lib.HALYARD_CAUSE_EXITED
    SILENT = lib.HALYARD_CAUSE_SILENT
    PAUSED = lib.HALYARD_CAUSE_PAUSED
    UNREACHABLE = lib.HALYARD_CAUSE_UNREACHABLE
    NO_MAJORITY = lib.HALYARD_CAUSE_NO_MAJORITY
    LEFT = lib.HALYARD_CAUSE_LEFT
    OWN_ERROR = lib.HALYARD_CAUSE_OWN_ERROR
    UNCONFIRMED = lib.HALYARD_CAUSE_UNCONFIRMED


class Error(Exception):
    """A call has failed. ``rank`` is the rank at fault, or None."""

    status: int = lib.HALYARD_INTERNAL_ERROR
    rank: int | None = None
    incarnation: int = 0
    cause: Cause = Cause.NONE


class PeerFailed(Error):
    """A rank that the call involves has failed. Calls that involve it go on failing, until the process exits or rejoins."""


class TimedOut(Error, TimeoutError):
    """The caller's timeout, or the start-up deadline, has passed."""


class InvalidArgument(Error, ValueError):
    """The library refused an argument, and changed nothing."""


class HeapFull(Error, MemoryError):
    """The symmetric heap is full. Raise ``HALYARD_HEAP_SIZE``."""


class NoResources(Error):
    """The system has run out of memory, descriptors, ports or disk space."""


class Mismatch(Error):
    """Ranks disagree about a collective call."""


class BadSetting(Error):
    """A ``HALYARD_*`` variable has a malformed value."""


class NotStarted(Error):
    """The call came before :func:`init` or after :func:`finalize`."""


class LaunchFailed(Error):
    """The process could not find or join its job."""


class NoCheckpoint(Error):
    """There is no checkpoint from which every member can be restored."""


_BY_STATUS: dict[int, type[Error]] = {
    lib.HALYARD_PEER_FAILED: PeerFailed, lib.HALYARD_TIMED_OUT: TimedOut, lib.HALYARD_INVALID_ARGUMENT: InvalidArgument,
    lib.HALYARD_HEAP_FULL: HeapFull, lib.HALYARD_NO_RESOURCES: NoResources, lib.HALYARD_MISMATCH: Mismatch,
    lib.HALYARD_BAD_SETTING: BadSetting, lib.HALYARD_NOT_STARTED: NotStarted, lib.HALYARD_LAUNCH_FAILED: LaunchFailed,
    lib.HALYARD_NO_CHECKPOINT: NoCheckpoint,
}


def check(status: int) -> None:
    """Raises this thread's latest failure unless the status is HALYARD_OK."""
    if not status:
        return
    details = lib.halyard_last_error()
    error = _BY_STATUS.get(status, Error)(ffi.string(details.message).decode(errors="replace"))
    error.status, error.incarnation, error.cause = status, details.incarnation, Cause(details.cause)
    error.rank = details.rank if details.rank >= 0 else None
    raise error


def mismatch(message: str) -> Mismatch:
    """The error for a disagreement that the binding has found, and not the library."""
    error = Mismatch(message)
    error.status = lib.HALYARD_MISMATCH
    return error


class CollectiveArguments:
    """Surrounds the checks of a collective call's arguments. If they raise, it calls `function`, which the library
    refuses too. So the library knows that this member may be a call behind the others."""

    def __init__(self, function: Any, *invalid_arguments: Any) -> None:
        self._function, self._arguments = function, invalid_arguments

    def __enter__(self) -> None:
        pass

    def __exit__(self, kind: type[BaseException] | None, *_: Any) -> None:
        if kind is not None and issubclass(kind, Exception):
            self._function(*self._arguments)


def result_of(c_type: str, function: Any, *arguments: Any) -> Any:
    """Calls a function whose last parameter points to its result."""
    result = ffi.new(c_type + "*")
    if status := function(*arguments, result):
        check(status)
    return result[0]
