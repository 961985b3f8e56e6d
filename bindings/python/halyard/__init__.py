"""Halyard: halo exchanges, puts with signals and checkpoints, on NumPy arrays, that survive the loss of a machine.

Start a program with ``halyard run -n 4 -- python3 program.py``, or from an mpi4py communicator. No array is copied on
its way to the library, failures are exceptions, and every call releases the GIL.
"""
try:
    import cffi as _cffi
    import numpy as _numpy
except ImportError as _error:
    import sys as _sys
    raise ImportError(f"halyard needs NumPy and cffi, and {_sys.executable} has no {_error.name}. Install it with pip, "
                      "or use Debian's /usr/bin/python3 with python3-numpy and python3-cffi.") from _error

from . import _output  # noqa: F401, it registers the flusher
from ._checkpoint import Checkpoint, CheckpointInfo
from ._errors import (BadSetting, Cause, Error, HeapFull, InvalidArgument, LaunchFailed, Mismatch, NoCheckpoint,
                      NoResources, NotStarted, PeerFailed, TimedOut)
from ._exit import finalize
from ._files import add_file, ignore_files, open_file, remove_file
from ._grid import Block, Field, Grid
from ._group import Group, world
from ._halo import Edge, Halo
from ._job import abort, connect, counter, host_of, incarnation, init, is_out, rank, rejoin, size
from ._levels import Levels
from ._library import ffi as _ffi, lib as _lib
from ._memory import free, register, signals, zeros
from ._saved import SavedField
from ._shots import Shots
from ._span import span
from ._transfer import Context, default_context as _default
from ._wait import test, wait, wait_all, wait_any

__version__: str = _ffi.string(_lib.halyard_version()).decode()

put, signal, get, atomic, fence, quiet = (
    _default.put, _default.signal, _default.get, _default.atomic, _default.fence, _default.quiet)

__all__ = [
    "init", "rejoin", "finalize", "abort", "rank", "size", "incarnation", "host_of", "is_out", "connect", "counter", "span",
    "Grid", "Field", "Block", "Levels", "Checkpoint", "CheckpointInfo", "SavedField", "Shots", "Group", "world", "Halo", "Edge",
    "open_file", "add_file", "remove_file", "ignore_files",
    "zeros", "signals", "free", "register", "put", "signal", "get", "atomic", "fence", "quiet", "Context",
    "wait", "wait_any", "wait_all", "test",
    "Error", "PeerFailed", "TimedOut", "InvalidArgument", "HeapFull", "NoResources", "Mismatch", "BadSetting",
    "NotStarted", "LaunchFailed", "NoCheckpoint", "Cause",
]
