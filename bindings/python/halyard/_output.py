"""Flushing the program's files at each save, since what it wrote before is not written again after a restart."""
from __future__ import annotations

import atexit
import errno
import gc
import io
import os
import weakref
from typing import Any

from . import _interrupt, _job
from ._library import ffi, private

_BUFFERED = (io.TextIOWrapper, io.BufferedWriter, io.BufferedRandom)

# Python keeps no list of its files, and a search of all objects is slow. So it is made only when the files have changed.
_searched: set[tuple[int, int]] = set()  # descriptors, with their inodes
_streams: list[weakref.ref[Any]] = []


def _is_open(stream: Any) -> bool:
    with _job.despite_a_lost_stream():
        return bool(stream.writable() and stream.fileno() >= 0)
    return False


def _flush(descriptors: Any, count: int) -> int:
    global _searched
    files = set()
    for descriptor in descriptors[0:count] if count else []:
        with _job.despite_a_lost_stream():
            files.add((descriptor, os.fstat(descriptor).st_ino))
    if not files <= _searched or not all(_is_open(stream()) for stream in _streams):
        _streams[:] = [weakref.ref(each) for each in gc.get_objects() if issubclass(type(each), _BUFFERED) and _is_open(each)]
    _searched = files
    for reference in _streams:
        if (stream := reference()) is not None:
            with _job.despite_a_lost_stream():
                if any(stream.fileno() == descriptor for descriptor, _ in files):
                    try:
                        stream.flush()
                    except OSError as error:
                        return error.errno or errno.EIO
    return 0


_flusher = ffi.callback("int(const int*, size_t)", _flush, onerror=_interrupt.raise_after_call)
private.halyard_private_add_flusher(_flusher)
atexit.register(private.halyard_private_remove_flusher, _flusher)
