"""Output files that go back with the checkpoint. See halyard/file.h."""
from __future__ import annotations

import atexit
import errno
import io
import itertools
import os
import sys
import weakref
from typing import IO, Any, Callable, Literal, TypeVar

from . import _interrupt
from ._errors import Error, check, result_of
from ._library import at_exit, ffi, lib, private

File = TypeVar("File")

declared: weakref.WeakValueDictionary[int, IO[Any]] = weakref.WeakValueDictionary()  # by descriptor
_flushes: dict[int, Callable[[], object]] = {}  # by the argument that the library is given
_added: dict[bytes, int] = {}
_keys = itertools.count(1)


def _run_flush(argument: Any) -> int:
    try:
        _flushes.get(int(ffi.cast("uintptr_t", argument)), bool)()
    except OSError as error:
        return error.errno or errno.EIO
    return 0


_flush = ffi.callback("halyard_flush_function", _run_flush, error=errno.EIO, onerror=_interrupt.raise_after_call)


class Raw(io.FileIO):
    key = 0

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        """NumPy writes through a copy of the descriptor, and then seeks to its end."""
        if offset < (self.tell() if whence == os.SEEK_SET else 0):
            raise io.UnsupportedOperation(f"{self.name!r} is written from start to end; use halyard.add_file for one that is not")
        return super().seek(offset, os.SEEK_SET if whence == os.SEEK_SET else os.SEEK_CUR)

    def truncate(self, size: int | None = None) -> int:
        raise io.UnsupportedOperation("the library takes this file back by itself")

    def close(self) -> None:
        if not self.closed:
            status = private.halyard_private_file_release(self.fileno())
            _flushes.pop(self.key, None)
            super().close()
            check(status)


def open_file(path: str | os.PathLike[str], mode: Literal["w", "wb"] = "w", *, encoding: str | None = None,
              newline: str | None = None) -> IO[Any]:
    """As ``open(path, "w")``, but after any restarts the file is that of a calm run.

    Open it once, at one rank, in the set-up or in the work, and write it from start to end.
    """
    if mode not in ("w", "wt", "wb"):
        raise ValueError(f"the mode must be 'w' or 'wb', not {mode!r}; a restart goes on from the checkpoint by itself")
    key = next(_keys)
    raw = Raw(result_of("int", lib.halyard_file_open_descriptor, os.fsencode(path), _flush, ffi.cast("void*", key)), "w")
    raw.name, raw.key = os.fspath(path), key
    file: IO[Any] = io.BufferedWriter(raw)
    if mode != "wb":
        file = io.TextIOWrapper(file, encoding or "locale", newline=newline)
    declared[raw.fileno()] = file
    reference = weakref.ref(file)
    _flushes[key] = lambda: (living := reference()) is not None and living.flush()
    return file


def _is_closed(file: Any) -> bool:
    """The last two are netCDF4's and h5py's ways to say so."""
    return file is None or getattr(file, "closed", False) or not getattr(file, "isopen", lambda: getattr(file, "id", True))()


def _path_of(file: Any) -> bytes:
    if not isinstance(file, (str, bytes, os.PathLike)):
        file = file.filepath() if hasattr(type(file), "filepath") else getattr(file, "filename", None) or file.name
    return os.fsencode(os.path.abspath(file))


def add_file(file: File, flush: Callable[[], object] | None = None) -> File:
    """Declares a file in which each step writes at a place of its own, and returns it. Only step 0 may empty it.

    Args:
        file: An open file with a ``flush`` method, such as h5py's, which counts until it is closed. Or a path, which
            counts until :func:`remove_file`.
        flush: What each save is to call, in place of that method.
    """
    path, key = _path_of(file), next(_keys)
    check(lib.halyard_file_add(path, _flush, ffi.cast("void*", key)))
    _flushes.pop(_added.get(path, 0), None)
    _added[path] = key
    if isinstance(file, (str, bytes, os.PathLike)):
        _flushes[key] = flush or bool
    else:
        reference: Any = weakref.ref(file)
        _flushes[key] = lambda: remove_file(path) if _is_closed(living := reference()) else (flush or living.flush)()
    return file


def remove_file(file: Any) -> None:
    """Undoes :func:`add_file`, and syncs the file."""
    path = _path_of(file)
    _flushes.pop(_added.pop(path, 0), None)
    check(lib.halyard_file_remove(path))


def ignore_files(pattern: str | os.PathLike[str]) -> None:
    """Says that a restart may lose or repeat the output of these files. The pattern is a path or a name, such as ``"*.log"``."""
    check(lib.halyard_file_ignore(os.fsencode(pattern)))


def _close_all() -> None:
    """The library outlives the interpreter, and must then have no flush to call."""
    for path in list(_added):
        _flushes.pop(_added.pop(path))
        lib.halyard_file_remove(path)
    for file in list(declared.values()):
        try:
            file.close()
        except (OSError, Error) as error:  # an exception here would leave the exit status at 0
            print(f"halyard: cannot write {file.name}: {error}", file=sys.stderr)
            at_exit.halyard_python_fail_at_exit()


atexit.register(_close_all)
