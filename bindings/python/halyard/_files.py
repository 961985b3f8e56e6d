"""Output files that go back with the checkpoint. See halyard/file.h."""
from __future__ import annotations

import atexit
import codecs
import contextlib
import errno
import functools
import io
import itertools
import os
import sys
import weakref
from typing import IO, Any, Callable, Literal, TypeVar

from . import _interrupt
from ._errors import Error, check
from ._library import at_exit, ffi, lib, private

File = TypeVar("File")

declared: weakref.WeakValueDictionary[int, IO[Any]] = weakref.WeakValueDictionary()  # by descriptor
wrappers: dict[int, list[weakref.ref[Any]]] = {}  # what the latest flush has found around each of those
_opened: weakref.WeakValueDictionary[int, IO[Any]] = weakref.WeakValueDictionary()  # by the argument that the library is given
_flushes: dict[int, Callable[[], object]] = {}  # likewise
_added: dict[bytes, int] = {}
_keys = itertools.count(1)


def _run_flush(argument: Any) -> int:
    try:
        _flushes.get(int(ffi.cast("uintptr_t", argument)), bool)()
    except OSError as error:
        return error.errno or errno.EIO
    return 0


def _follow_going_back(argument: Any, length: int) -> None:
    """A buffer remembers its offset, and an encoder whether it has written a byte order mark."""
    if (file := _opened.get(int(ffi.cast("uintptr_t", argument)))) is not None:
        for stream in filter(None, (file, *(each() for each in wrappers.get(file.fileno(), ())))):
            if isinstance(stream, codecs.StreamWriter):
                stream.encode("") if length else stream.reset()
            elif isinstance(getattr(stream, "buffer", stream), io.BufferedWriter) and not stream.closed:  # and not a compressor
                stream.seek(0, os.SEEK_END)


_seek = ffi.callback("void(void*, uint64_t)", _follow_going_back, onerror=_interrupt.raise_after_call)
_flush = ffi.callback("halyard_flush_function", _run_flush, error=errno.EIO, onerror=_interrupt.raise_after_call)


class Raw(io.FileIO):
    key = 0
    error = 0  # of a write, after which a text stream drops what it held

    def write(self, data: Any) -> int:
        try:
            return super().write(data)
        except OSError as error:
            self.error = error.errno or errno.EIO
            raise

    def flush_from(self, file: IO[Any] | None) -> None:
        """The library remembers an error, until the file has gone back."""
        try:
            if file is not None:
                file.flush()
        finally:
            error, self.error = self.error, 0
        if error:
            raise OSError(error, os.strerror(error))

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        """NumPy writes through a copy of the descriptor, and then seeks to its end. zipfile takes any seek for leave to go back."""
        if offset < (self.tell() if whence == os.SEEK_SET else 0) or sys._getframe(1).f_globals.get("__name__") == "zipfile":
            raise io.UnsupportedOperation(f"{self.name!r} is written from start to end; use halyard.add_file for one that is not")
        return super().seek(offset, os.SEEK_SET if whence == os.SEEK_SET else os.SEEK_CUR)

    def truncate(self, size: int | None = None) -> int:
        raise io.UnsupportedOperation("the library takes this file back by itself")

    def close(self) -> None:
        if not self.closed:
            status = private.halyard_private_file_close(self.fileno(), self.error)
            _flushes.pop(self.key, None)
            super().close()
            check(status)


def _hand_on(inner: Any) -> Any:
    """What has been detached from a declared file now stands for it."""
    declared[inner.fileno()] = _opened[getattr(inner, "raw", inner).key] = inner
    return inner


class _Buffer(io.BufferedWriter):
    def detach(self) -> Any:
        return _hand_on(super().detach())


class _Text(io.TextIOWrapper):
    def detach(self) -> Any:
        return _hand_on(super().detach())


def identity_of(descriptor: int) -> tuple[int, int]:
    facts = os.fstat(descriptor)
    return facts.st_dev, facts.st_ino


def by_identity() -> dict[tuple[int, int], int]:
    """The descriptors of the open ones."""
    found = {}
    for descriptor, file in list(declared.items()):
        with contextlib.suppress(OSError, ValueError):
            found[identity_of(file.fileno())] = descriptor
    return found


def open_file(path: str | os.PathLike[str], mode: Literal["w", "wb"] = "w", *, encoding: str | None = None,
              newline: str | None = None) -> IO[Any]:
    """As ``open(path, "w")``, but after any restarts the file is that of a calm run.

    Open it once, at one rank, and write it from start to end.
    """
    if mode not in ("w", "wt", "wb"):
        raise ValueError(f"the mode must be 'w' or 'wb', not {mode!r}; a restart goes on from the checkpoint by itself")
    key = next(_keys)
    descriptor = os.open(os.devnull, os.O_WRONLY)  # which only keeps the number
    try:
        check(private.halyard_private_file_adopt(os.fsencode(path), descriptor, _flush, _seek, ffi.cast("void*", key)))
    except BaseException:
        os.close(descriptor)
        raise
    raw = Raw(descriptor, "w")
    raw.name, raw.key = os.fspath(path), key
    file: IO[Any] = _Buffer(raw)
    if mode != "wb":
        file = _Text(file, encoding or "locale", newline=newline)
    declared[descriptor] = _opened[key] = file
    _flushes[key] = lambda: raw.flush_from(_opened.get(key))
    return file


def _is_closed(file: Any) -> bool:
    """netCDF4 has a method `isopen`, PyTables a number of that name, and h5py an `id` that turns false."""
    if hasattr(type(file), "isopen"):
        return not file.isopen()
    return bool(getattr(file, "closed", False) or not getattr(file, "isopen", getattr(file, "id", True)))


def _flush_by_what_is_left(name: bytes | None) -> bool:
    """h5py keeps a file open for as long as one of its datasets or groups lives. Returns whether it was."""
    if name is None:
        return False
    h5f = sys.modules["h5py"].h5f
    left = [each for each in h5f.get_obj_ids(types=h5f.OBJ_DATASET | h5f.OBJ_GROUP | h5f.OBJ_FILE) if h5f.get_name(each) == name]
    for each in left[:1]:
        h5f.flush(each)
    return bool(left)


def _flush_while_open(file: Any, path: bytes, flush: Callable[[], object] | None) -> Callable[[], None]:
    method = "flush" if hasattr(type(file), "flush") or not hasattr(type(file), "sync") else "sync"
    if flush is None and not callable(getattr(file, method, None)):
        raise TypeError(f"a {type(file).__name__} has no flush method; give add_file one as its second argument")
    is_of_h5py = "h5py" in sys.modules and isinstance(file, sys.modules["h5py"].File)
    name_in_h5py = os.fsencode(file.filename) if is_of_h5py else None
    reference = weakref.ref(file)

    def run() -> None:
        living = reference()
        if living is not None and not _is_closed(living):
            (flush or getattr(living, method))()
        elif not _flush_by_what_is_left(name_in_h5py if living is None else None):
            remove_file(path)

    return run


def _path_of(file: Any) -> bytes:
    if not isinstance(file, (str, bytes, os.PathLike)):
        file = file.filepath() if hasattr(type(file), "filepath") else getattr(file, "filename", None) or file.name
    return os.fsencode(os.path.abspath(file))


def add_file(file: File, flush: Callable[[], object] | None = None) -> File:
    """Declares a file in which each step writes at a place of its own, and returns it. A restart must not empty it.

    Args:
        file: An open file with a ``flush`` or ``sync`` method, as from h5py, PyTables or netCDF4, which counts until it is
            closed. Or a path, which counts until :func:`remove_file`.
        flush: What each save is to call, in place of that method.
    """
    path, key = _path_of(file), next(_keys)
    run = (flush or bool) if isinstance(file, (str, bytes, os.PathLike)) else _flush_while_open(file, path, flush)
    check(lib.halyard_file_add(path, _flush, ffi.cast("void*", key)))
    _flushes.pop(_added.get(path, 0), None)
    _added[path], _flushes[key] = key, run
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
    closings = [(os.fsdecode(path), functools.partial(remove_file, path)) for path in _added]
    for name, close in closings + [(file.name, file.close) for file in declared.values()]:
        try:
            close()
        except (OSError, Error) as error:  # an exception here would leave the exit status at 0
            print(f"halyard: cannot write {name}: {error}", file=sys.stderr)
            at_exit.halyard_python_fail_at_exit()


atexit.register(_close_all)
