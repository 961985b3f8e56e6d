"""Flushing the program's files at each save, since what it wrote before is not written again after a restart."""
from __future__ import annotations

import atexit
import codecs
import errno
import gc
import io
import itertools
import logging
import os
import stat
import sys
import threading
import weakref
from typing import Any, Iterator

from . import _files, _interrupt, _job
from ._library import ffi, private

_FLUSHED, _NOT_FLUSHED, _DOES_NOT_MATTER = 1, 3, 4  # as in src/checkpoint/files/flush.h
_OWN_BUFFERS = io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom, io.FileIO
_ARCHIVES = ("tarfile", "_Stream"), ("zipfile", "ZipFile")  # which hold bytes or an index back, and are no streams

_streams: list[weakref.ref[Any]] = []  # the collector lists none that it has frozen since
_frozen = 0  # how many objects it had frozen at the last search


def with_subclasses(*kinds: type) -> Iterator[type]:
    for kind in kinds:
        yield kind
        yield from with_subclasses(*type.__subclasses__(kind))


def _reachable_after_a_freeze() -> list[Any]:
    """The collector lists nothing that it has frozen."""
    global _frozen
    before, _frozen = _frozen, gc.get_freeze_count()
    if _frozen == before:
        return []
    objects: list[Any] = [sys.modules]
    frame: Any
    for frame in sys._current_frames().values():
        while frame:
            objects += [] if frame.f_globals is globals() else [frame.f_globals, *frame.f_locals.values()]
            frame = frame.f_back
    seen: dict[int, Any] = {}
    while new := {id(each): each for each in objects if gc.is_tracked(each) and id(each) not in seen}:
        seen |= new
        objects = gc.get_referents(*new.values())
    return list(seen.values())


def _buffered_streams() -> list[Any]:
    """Python keeps no list of them, and nothing shows that one has been made for a file that was open already."""
    kinds = set(with_subclasses(*_OWN_BUFFERS, io.BufferedIOBase, logging.StreamHandler))
    if _files.declared:
        archives = [getattr(sys.modules[module], name) for module, name in _ARCHIVES if hasattr(sys.modules.get(module), name)]
        kinds.update(with_subclasses(codecs.StreamWriter, *archives))
    objects = _reachable_after_a_freeze() + [stream() for stream in _streams]
    # A thread that is building a tuple fails if another refers to that. So the list is filled, searched and emptied
    # within one call into C, which keeps the GIL.
    steps = itertools.chain(map(objects.extend, itertools.starmap(gc.get_objects, [()])),
                            itertools.compress(objects, map(kinds.__contains__, map(type, objects))),
                            itertools.starmap(objects.clear, [()]))
    streams: list[Any] = list(steps)[1:-1]
    found = {id(each): each for each in streams}
    _streams[:] = map(weakref.ref, found.values())
    return list(found.values())


def _is_safe_beside_threads(stream: Any) -> bool:
    """Text has no lock. It stays in order only if it reaches a buffer's lock before another thread can run."""
    if not isinstance(stream, io.TextIOWrapper):
        return True
    return getattr(type(stream.buffer), "write", None) in (io.BufferedWriter.write, io.BufferedRandom.write)


def _flush_stream(stream: Any, is_alone: bool) -> int:
    if not isinstance(stream, _OWN_BUFFERS) or not (is_alone or _is_safe_beside_threads(stream)):
        return _NOT_FLUSHED  # such as a compressor, whose file would be of no use if it were cut here
    try:
        stream.flush()
    except (BrokenPipeError, BlockingIOError):  # a pipe's reader has gone, or the program does not wait for it
        pass
    return _FLUSHED


def _descriptor_of(stream: Any) -> int:
    if isinstance(stream, logging.StreamHandler):
        return stream.stream.fileno()
    if isinstance(stream, (io.IOBase, codecs.StreamWriter)):
        return stream.fileno()
    if getattr(stream, "closed", False) or stream.mode == "r":
        raise ValueError("this archive is not being written")
    return int((stream.fileobj if hasattr(stream, "fileobj") else stream.fp).fileno())


def _flush_wrapper(stream: Any, descriptor: int, is_alone: bool) -> None:
    """The library flushes a declared file, but not what the program has put around it, or around a copy of its descriptor."""
    _files.wrappers.setdefault(descriptor, []).append(weakref.ref(stream))
    if not isinstance(stream, codecs.StreamWriter) and _flush_stream(stream, is_alone) == _NOT_FLUSHED:
        private.halyard_private_file_note_buffer(descriptor)


def _flush(descriptors: Any, flushed: Any, count: int) -> int:
    places = {descriptor: place for place, descriptor in enumerate(descriptors[0:count] if count else [])}
    is_alone = sum(each.name != "halyard-interrupt" for each in threading.enumerate()) == 1
    outcomes = bytearray(count)
    declared = _files.by_identity()
    _files.wrappers.clear()
    for stream in _buffered_streams():
        try:  # a context manager would double the time that thousands of files take
            descriptor = _descriptor_of(stream)
            place = places.get(descriptor)
            original = declared.get(_files.identity_of(descriptor)) if declared and place is None else None
        except (AttributeError, ValueError, OSError):
            continue
        is_log = isinstance(stream, logging.StreamHandler)
        try:
            if place is not None and (is_log or isinstance(stream, io.IOBase)):
                outcome = _DOES_NOT_MATTER if is_log else _flush_stream(stream, is_alone)
                outcomes[place] = max(outcomes[place], outcome if descriptor > 2 else 0)
            elif original is not None and not is_log and type(stream) is not _files.Raw and _files.declared.get(original) is not stream:
                if not isinstance(stream, io.IOBase) or stream.writable():
                    _flush_wrapper(stream, original, is_alone)
        except (AttributeError, ValueError):
            continue  # another thread has closed it
        except OSError as error:
            if descriptor != 1 or stat.S_ISREG(os.fstat(1).st_mode):
                return error.errno or errno.EIO
    if count:
        ffi.memmove(flushed, outcomes, count)
    _job.flush_streams()
    return 0


def flush_at_exit() -> None:
    """For files that the interpreter may never get to close."""
    for stream in _buffered_streams():
        with _job.despite_a_lost_stream():
            if isinstance(stream, _OWN_BUFFERS) and stream.writable() and stat.S_ISREG(os.fstat(stream.fileno()).st_mode):
                _flush_stream(stream, False)


_flusher = ffi.callback("int(const int*, uint8_t*, size_t)", _flush, onerror=_interrupt.raise_after_call)
private.halyard_private_add_flusher(_flusher)
atexit.register(private.halyard_private_remove_flusher, _flusher)
