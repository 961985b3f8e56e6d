"""An exit with an error, whose status no exit handler can see.

The rank still finalizes, so that ranks which all end that way keep their status and are not replaced. But others may be
waiting for it, so after a moment it resigns, which is a failure to them.

Python takes the status from the ``code`` of the SystemExit that nothing has caught, and then shuts down at once. So this
module watches that attribute. The latest reading was Python's own if the program's code has not moved on since.
"""
from __future__ import annotations

import atexit
import contextlib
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
# Where the main thread last read a code, and whether that was an error. A reading from outside any frame is kept apart, since
# a __del__ may read another code after it.
_latest: dict[bool, tuple[object, bool]] = {}
_is_watching = False
has_error = False  # such an exit is ending the program


def _position(frame: FrameType | None) -> object:
    return frame and (id(frame), frame.f_lasti)


def _note(code: object, reader: FrameType | None) -> object:
    if threading.get_ident() == threading.main_thread().ident:
        _latest[reader is None] = _position(reader), not (code is None or (isinstance(code, int) and code == 0))
    return code


def _read_code(leaving: SystemExit) -> object:
    return _note(_code.__get__(leaving), sys._getframe().f_back)


def _read_attribute(leaving: SystemExit, name: str) -> object:
    """For subclasses, whose own ``code`` hides the property."""
    value = super(SystemExit, leaving).__getattribute__(name)
    return _note(value, sys._getframe().f_back) if name == "code" else value


def _set_attribute(name: str, value: object) -> None:
    gc.get_referents(vars(SystemExit))[0][name] = value  # a built-in class takes no assignment
    ctypes.pythonapi.PyType_Modified(ctypes.py_object(SystemExit))


def _watch_subclasses() -> None:
    """A later class inherits the method. One that exists looks it up again, for its own subclasses too, after an assignment."""
    _set_attribute("__getattribute__", _read_attribute)
    atexit.register(_set_attribute, "__getattribute__", BaseException.__getattribute__)
    for subclass in SystemExit.__subclasses__():
        if "__getattribute__" not in vars(subclass):
            with contextlib.suppress(TypeError):  # it is built in
                type.__setattr__(subclass, "__getattribute__", _read_attribute)
                type.__delattr__(subclass, "__getattribute__")


def watch() -> None:
    global _is_watching
    if not _is_watching and sys.implementation.name == "cpython":
        _is_watching = True
        _set_attribute("code", property(_read_code, _code.__set__, _code.__delete__, _code.__doc__))
        atexit.register(_set_attribute, "code", _code)
        _watch_subclasses()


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
    has_error = is_joined and _latest.get(caller is None) == (_position(caller), True)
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
