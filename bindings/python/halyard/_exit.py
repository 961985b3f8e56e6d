"""Leaving the job when the program ends without having finalized."""
from __future__ import annotations

import atexit
import ctypes
import functools
import importlib
import os
import signal
import sys
import threading
from typing import Callable

from . import _job
from ._errors import Error
from ._library import at_exit, lib


def _has_failed() -> bool:
    """Whether the program is known to have failed. If it is not, its exit status decides.

    Python keeps the latest exception that it has printed. That ended the program if no caller was left to go on.
    """
    if _job.failing:
        return True
    traceback = getattr(sys, "last_traceback", None)
    is_at_a_prompt = hasattr(sys, "ps1") and (
        sys.flags.inspect or os.environ.get("PYTHONINSPECT") or sys.argv[:1] in ([], [""], ["-"]))
    return traceback is not None and traceback.tb_frame.f_back is None and not is_at_a_prompt


def _resign_before_joining_threads(join_threads: Callable[[], None]) -> None:
    """Python joins the program's threads before any exit handler runs, and one may be waiting for another rank."""
    if _job.is_joined() and _has_failed():
        lib.halyard_resign()
    join_threads()


def _leave() -> None:
    if not _job.is_joined():
        return
    if _has_failed():
        lib.halyard_resign()  # so that no write lands in an array that the interpreter is about to free
    elif _mpi_will_wait():
        _finalize_before_mpi()
    else:
        in_use = _job.open_grids, _job.open_checkpoints, _job._keep_alive, _job.open_contexts
        ctypes.pythonapi.Py_IncRef(ctypes.py_object(in_use))  # their arrays must outlive the interpreter
        at_exit.halyard_python_finalize_at_exit(_finalize, lib.halyard_resign, lib.halyard_last_error)


def _mpi_will_wait() -> bool:
    mpi = sys.modules.get("mpi4py.MPI")
    return bool(mpi and mpi.Is_initialized() and not mpi.Is_finalized() and mpi.COMM_WORLD.size > 1)


def _finalize_before_mpi() -> None:
    """mpi4py's MPI_Finalize comes before the status is known, and waits for ranks that may be waiting for this call."""
    try:
        _job.finalize()
    except Error as error:  # an exception here would leave the exit status at 0
        with _job.despite_a_lost_stream():
            print(f"halyard.finalize: {error}", file=sys.stderr, flush=True)
        at_exit.halyard_python_fail_at_exit()
        importlib.import_module("mpi4py.run").set_abort_status(1)
    except KeyboardInterrupt:
        with _job.despite_a_lost_stream():
            print("KeyboardInterrupt", file=sys.stderr, flush=True)
        os._exit(128 + signal.SIGINT)


_finalize = lib.halyard_finalize  # the C function, which `init` wraps for Ctrl-C
atexit.register(_leave)
# No public hook comes early enough, since a program may replace sys.excepthook.
if hasattr(threading, "_shutdown"):
    setattr(threading, "_shutdown", functools.partial(_resign_before_joining_threads, threading._shutdown))
