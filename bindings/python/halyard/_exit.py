"""Leaving the job when the program ends without having finalized, or one of its threads fails."""
from __future__ import annotations

import atexit
import contextlib
import ctypes
import functools
import importlib
import os
import signal
import sys
import threading
from typing import Any, Callable, Iterator

import numpy as np

from . import _clauses, _interrupt, _job, _output, _status
from ._errors import Error, NotStarted, PeerFailed
from ._library import at_exit, ffi, lib, private


def _has_failed() -> bool:
    """Whether the rank's work is known to be unfinished. If it is not, its exit status decides."""
    return _job.failing or _status.has_uncaught_exception()


def _error_status() -> int:
    return _status.known() or int(_job.has_lost_a_thread)


@contextlib.contextmanager
def _not_for_long_after_an_error() -> Iterator[None]:
    """For a wait that the other ranks may never end, since they are waiting for this one."""
    if _job.is_joined() and (_error_status() or _mpi_will_wait() and _clauses.is_cleaning_up_after_an_error()):
        at_exit.halyard_python_begin_grace()
    try:
        yield
    finally:
        at_exit.halyard_python_cancel_grace()


def finalize() -> None:
    """Completes this process's writes, waits for every rank to do the same, and leaves the job.

    It is called at exit, unless an exception ended the program: the other ranks must then see a failure. Arrays from
    :func:`zeros` can still be read afterwards.
    """
    with contextlib.nullcontext() if sys.is_finalizing() else _not_for_long_after_an_error():  # a late __del__ finds `sys` emptied
        _job.finalize()


def _resign_before_joining_threads(join_threads: Callable[[], None]) -> None:
    """Python joins the program's threads before any exit handler runs, and one may be waiting for another rank."""
    if _job.is_joined() and _has_failed():
        lib.halyard_resign()
    with _not_for_long_after_an_error():
        join_threads()
    if (_job.is_joined() or _job.has_failed_to_finalize) and _error_status() and _mpi_will_wait():
        _leave_before_handlers_finalize_mpi(sys.modules["mpi4py.MPI"])


def _leave_before_handlers_finalize_mpi(mpi: Any) -> None:
    """An exit handler may call MPI.Finalize, as Devito's does, or be that very function, and may come before `_leave`."""
    finalize_mpi = mpi.Finalize

    def leave_first() -> None:
        _leave()
        if _may_finalize_mpi:
            finalize_mpi()

    mpi.Finalize = leave_first
    if finalize_mpi in _exit_handlers():
        _leave()
        if not _may_finalize_mpi:
            atexit.unregister(finalize_mpi)


def _exit_handlers() -> list[object]:
    """atexit does not list them, but it compares each with the one that it is asked to remove."""
    handlers: list[object] = []

    class Collector:
        def __eq__(self, handler: object) -> bool:
            handlers.append(handler)
            return False

        def __call__(self) -> None:
            pass

    atexit.unregister(Collector())
    return handlers


def _note_death_of_thread(report: Callable[[Any], object], death: Any) -> None:
    """Python's status ignores a thread's exception, though the work that the thread had is unfinished."""
    try:
        report(death)
    finally:
        error, takes_part = death.exc_value, death.thread in _interrupt.calling_threads
        if isinstance(error, SystemExit) and not (takes_part and error.code) or isinstance(error, NotStarted):
            pass  # it was meant to end, or the job has ended under it
        elif takes_part or (_job.has_ever_joined and not death.thread.daemon):
            _job.has_lost_a_thread = True
            if takes_part and _job.is_joined() and not isinstance(error, PeerFailed):
                lib.halyard_resign()  # the others wait for its next call


@functools.cache  # it runs once
def _leave() -> None:
    if _job.is_joined():
        if _has_failed():
            lib.halyard_resign()  # so that no write lands in an array that the interpreter is about to free
            _leave_mpi_unfinished(_error_status())
        elif _mpi_will_wait():
            _finalize_before_mpi()
        else:
            _keep_arrays_beyond_the_interpreter()
            at_exit.halyard_python_finalize_at_exit()
    elif _job.has_failed_to_finalize:
        _leave_mpi_unfinished(_error_status())
    if _job.has_lost_a_thread and os.getpid() == _pid:
        at_exit.halyard_python_fail_at_exit()


def _keep_arrays_beyond_the_interpreter() -> None:
    """Those that other ranks can write. A checkpoint's are not among them, since a save works on a copy."""
    _job.open_checkpoints.clear()
    in_use: list[object] = [_job.open_grids, _job._keep_alive, _job.open_contexts]
    # An array's class keeps its module's variables, and so their files, alive. Python clears those only if the module lives on too.
    kinds = [kind for kind in _output.with_subclasses(np.ndarray) if not kind.__module__.startswith(("numpy", "halyard"))]
    if kinds and (_job.open_grids or _job._keep_alive):
        in_use += [sys.modules.get(kind.__module__) for kind in kinds]
    if kinds:
        _output.flush_at_exit()  # an array may hold a file too
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(in_use))


def _mpi_will_wait() -> bool:
    mpi = sys.modules.get("mpi4py.MPI")
    return bool(mpi and mpi.Is_initialized() and not mpi.Is_finalized() and mpi.COMM_WORLD.size > 1)


def _leave_mpi_unfinished(status: int) -> None:
    """Exits once Python has tidied up, but before mpi4py's MPI_Finalize, which would wait for ranks that wait for this one."""
    global _may_finalize_mpi
    if status and _mpi_will_wait():
        _may_finalize_mpi = False
        ctypes.pythonapi.Py_AtExit(ctypes.c_void_p(int(ffi.cast("uintptr_t", at_exit.halyard_python_exit_with(status)))))


def _finalize_before_mpi() -> None:
    """mpi4py's MPI_Finalize comes before C's handlers, and waits for ranks that may be waiting for this call."""
    global _may_finalize_mpi
    try:
        finalize()
    except Error as error:  # an exception here would leave the exit status at 0
        _may_finalize_mpi = False
        with _job.despite_a_lost_stream():
            print(f"halyard.finalize: {error}", file=sys.stderr, flush=True)
        at_exit.halyard_python_fail_at_exit()
        if isinstance(error, PeerFailed):
            _leave_mpi_unfinished(_status.known() or 1)
        else:
            importlib.import_module("mpi4py.run").set_abort_status(_status.known() or 1)
    except KeyboardInterrupt:
        with _job.despite_a_lost_stream():
            print("KeyboardInterrupt", file=sys.stderr, flush=True)
        os._exit(128 + signal.SIGINT)


_pid = os.getpid()
_may_finalize_mpi = True
at_exit.halyard_python_use_library(private.halyard_private_finalize_at_exit, lib.halyard_resign, lib.halyard_last_error)  # before `init` wraps them
atexit.register(_leave)
threading.excepthook = functools.partial(_note_death_of_thread, threading.excepthook)
# No public hook comes early enough, since a program may replace sys.excepthook.
if hasattr(threading, "_shutdown"):
    setattr(threading, "_shutdown", functools.partial(_resign_before_joining_threads, threading._shutdown))
