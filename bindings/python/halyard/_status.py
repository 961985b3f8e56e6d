"""The status with which the program is about to exit, as far as that can be known while Python still runs.

Python tells it to C's exit handlers, and to none of its own. But before C's it waits for the program's threads, and mpi4py
waits for the other ranks. So in a program that has either, and only there, `SystemExit.code` is watched: Python reads that
when nothing has caught the exception. An exit that this misses is taken for a good one until C's handlers run.
"""
from __future__ import annotations

import contextlib
import ctypes
import functools
import gc
import os
import signal
import sys
import threading
from typing import Any

from . import _clauses
from ._library import private

_CODE: Any = vars(SystemExit)["code"]
_exit_status = 0  # what Python has read there


def known() -> int:
    """0 unless the main thread is known to have ended with an error."""
    if has_uncaught_exception():
        return 128 + signal.SIGINT if isinstance(sys.last_value, KeyboardInterrupt) else 1
    return _exit_status


def has_uncaught_exception() -> bool:
    """Python keeps the latest exception that it has printed. That ended the program if no caller was left to go on."""
    traceback = getattr(sys, "last_traceback", None)
    is_at_a_prompt = hasattr(sys, "ps1") and (
        sys.flags.inspect or os.environ.get("PYTHONINSPECT") or sys.argv[:1] in ([], [""], ["-"]))
    return traceback is not None and traceback.tb_frame.f_back is None and not is_at_a_prompt


def _note_code(code: Any) -> Any:
    """Only Python itself reads it with no caller beneath the function that has called this."""
    global _exit_status
    if sys._getframe(1).f_back is None and threading.current_thread() is threading.main_thread():
        _exit_status = 0 if code is None else code & 255 if isinstance(code, int) else 1
    return code


def _read_code(leaving: SystemExit) -> Any:
    return _note_code(_CODE.__get__(leaving))


def _watch_subclass(kind: Any) -> None:
    """It may have a `code` of its own, as a value, a property or an attribute of each object."""
    def read(leaving: SystemExit, name: str) -> Any:
        value = inherited(leaving, name)
        return _note_code(value) if name == "code" else value

    inherited = kind.__getattribute__
    with contextlib.suppress(TypeError):  # a class that is written in C cannot be changed
        kind.__getattribute__ = read
    for subclass in kind.__subclasses__():
        _watch_subclass(subclass)


def _on_new_subclass(kind: Any, **options: Any) -> None:
    super(SystemExit, kind).__init_subclass__(**options)
    _watch_subclass(kind)


def _exit_with_an_object(exit: Any, *status: object) -> None:
    """Before Python 3.12 there is no exception object, and so no code to read, until something handles the exception."""
    try:
        exit(*status)
    except SystemExit:
        raise


@functools.cache
def _watch_exits() -> None:
    gc.get_referents(vars(SystemExit))[0].update(code=property(_read_code, _CODE.__set__, _CODE.__delete__),
                                                 __init_subclass__=classmethod(_on_new_subclass))
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(SystemExit))
    for subclass in SystemExit.__subclasses__():
        _watch_subclass(subclass)
    _wrap_exit()


@functools.cache
def _wrap_exit() -> None:
    if sys.version_info < (3, 12):
        setattr(sys, "exit", _Exit(_exit_with_an_object, sys.exit))


class _Exit(functools.partial[None]):
    """Like a built-in function, it is pickled by its name, and does not become a method in a class."""

    def __reduce__(self) -> Any:
        return "exit"

    __module__ = "sys"


class _MpiFinder:
    """Finds no module, but sees mpi4py come."""

    @staticmethod
    def find_spec(fullname: str, path: object = None, target: object = None) -> None:
        if fullname == "mpi4py.MPI":
            private.halyard_private_expect_mpi()
            _watch_exits()


@functools.wraps(_start := threading.Thread.start)
def _start_thread(thread: threading.Thread) -> None:
    if not thread.daemon:
        _watch_exits()
    _start(thread)


setattr(threading.Thread, "start", _start_thread)
if _clauses.will_exit_with_a_result():  # it looks `sys.exit` up before that call has started a thread
    _wrap_exit()
if "mpi4py.MPI" in sys.modules:
    _watch_exits()
else:
    sys.meta_path.insert(0, _MpiFinder)
