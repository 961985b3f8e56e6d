"""Flushing the program's files at each save, since what it wrote before is not written again after a restart."""
from __future__ import annotations

import atexit
import errno
import gc
import io
import itertools
import os
import sys
import threading
import weakref
from typing import Any, Iterator

from . import _interrupt, _job
from ._library import ffi, private

_streams: list[weakref.ref[Any]] = []  # the collector lists none that it has frozen since
_frozen = 0  # how many objects it had frozen at the last search


def _with_subclasses(*kinds: type) -> Iterator[type]:
    for kind in kinds:
        yield kind
        yield from _with_subclasses(*type.__subclasses__(kind))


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
    kinds = set(_with_subclasses(io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom))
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


def _flush(descriptors: Any, count: int) -> int:
    files = set(descriptors[0:count] if count else [])
    is_alone = sum(each.name != "halyard-interrupt" for each in threading.enumerate()) == 1
    for stream in _buffered_streams():
        with _job.despite_a_lost_stream():
            if not is_alone and not _is_safe_beside_threads(stream):
                continue
            if stream.fileno() in files:
                try:
                    stream.flush()
                except (BrokenPipeError, BlockingIOError):
                    pass  # a pipe's reader has gone, or the program does not wait for it
                except OSError as error:
                    return error.errno or errno.EIO
            elif stream.writable() and os.path.sameopenfile(stream.fileno(), 1):
                stream.flush()
    _job.flush_streams()
    return 0


_flusher = ffi.callback("int(const int*, size_t)", _flush, onerror=_interrupt.raise_after_call)
private.halyard_private_add_flusher(_flusher)
atexit.register(private.halyard_private_remove_flusher, _flusher)
