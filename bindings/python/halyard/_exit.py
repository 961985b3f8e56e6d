"""An exit with an error, whose status no exit handler can see.

The rank still finalizes, so that ranks which all end that way keep their status and are not replaced. But others may be
waiting for it, so after a moment it resigns, which is a failure to them.

Python takes the status from the ``code`` of the SystemExit that nothing has caught, and then shuts down at once. So this
module watches that attribute. The latest reading was Python's own if the program's code has not moved on since.
"""
from __future__ import annotations

import atexit
import ctypes
import functools
import gc
import importlib
import os
import sys
import threading
from types import FrameType, ModuleType
from typing import Any

from ._library import lib

_GRACE_SECONDS = 2

_original = sys.exit
_code = vars(SystemExit)["code"]
_latest: tuple[object, bool] | None = None  # where the main thread last read a code, and whether that was an error
_is_watching = False
has_error = False  # such an exit is ending the program


def _position(frame: FrameType | None) -> object:
    return frame and (id(frame), frame.f_lasti)


def _read_code(leaving: SystemExit) -> object:
    global _latest
    code = _code.__get__(leaving)
    if threading.get_ident() == threading.main_thread().ident:
        _latest = _position(sys._getframe().f_back), not (code is None or (isinstance(code, int) and code == 0))
    return code


def _set_attribute(descriptor: object) -> None:
    gc.get_referents(vars(SystemExit))[0]["code"] = descriptor  # a built-in class takes no assignment
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(SystemExit))


def watch() -> None:
    global _is_watching
    if not _is_watching and sys.implementation.name == "cpython":
        _is_watching = True
        _set_attribute(property(_read_code, _code.__set__, _code.__delete__, _code.__doc__))
        atexit.register(_set_attribute, _code)


class _Exit:
    """Before Python 3.12, ``sys.exit`` makes its exception only if something handles it, and there is no code to read."""

    def __call__(self, status: Any = None, /) -> None:
        try:
            _original(status)
        except SystemExit:
            raise

    def __reduce__(self) -> str:
        return "exit"


def _replace_exit() -> None:
    """In ``sys``, and in each module that has already imported it from there."""
    replacement = functools.update_wrapper(_Exit(), _original)
    for module in list(sys.modules.values()):
        if type(module) is ModuleType and vars(module) is not globals():
            vars(module).update({name: replacement for name, value in list(vars(module).items()) if value is _original})


if sys.version_info < (3, 12):  # now, since sys.exit(main()) looks it up before main can call init
    _replace_exit()


def on_end_of_program(is_joined: bool, caller: FrameType | None) -> None:
    """``caller`` is the program's frame, if there still is one."""
    global has_error
    has_error = is_joined and _latest == (_position(caller), True)
    if not has_error:
        return
    timer = threading.Timer(_GRACE_SECONDS, lib.halyard_resign)
    timer.daemon = True
    try:
        timer.start()
    except RuntimeError:  # Python 3.12.0 to 3.12.2 start no thread this late
        lib.halyard_resign()


def end_with_status(status: int) -> None:
    """For an exit handler. Python still closes the program's files, and glibc lets its own handler call ``exit`` again."""
    libc = ctypes.CDLL(None)
    if not hasattr(libc, "gnu_get_libc_version") or libc["__cxa_atexit"](libc.exit, ctypes.c_void_p(status), None) != 0:
        os._exit(status)
    if "mpi4py.MPI" in sys.modules:  # whose MPI_Finalize would wait for a rank that has failed
        importlib.import_module("mpi4py.run").set_abort_status(status)
