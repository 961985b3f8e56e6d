"""A FUSE mount of one file, which shows another's bytes, and the same inode and times whatever they are."""
import contextlib
import ctypes
import errno
import os
import select
import stat
import struct
import threading
import unittest
from pathlib import Path
from typing import Iterator

_GETATTR, _OPEN, _READ, _STATFS, _INIT = 3, 14, 15, 17, 26
_REQUEST_HEAD_BYTES = 40


def _answer(source: Path, kind: int, arguments: bytes) -> bytes | None:
    if kind == _GETATTR:
        return struct.pack("16xQQ44xII20x", 1, source.stat().st_size, stat.S_IFREG | 0o444, 1)
    if kind == _READ:
        _, offset, size = struct.unpack_from("QQI", arguments)
        with open(source, "rb") as file:
            return os.pread(file.fileno(), size, offset)
    return {_INIT: struct.pack("II56x", 7, 23), _OPEN: bytes(16), _STATFS: bytes(80)}.get(kind)


@contextlib.contextmanager
def fuse_file(source: Path, path: Path) -> Iterator[None]:
    try:
        device = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
    except OSError as error:
        raise unittest.SkipTest(str(error))
    path.touch()
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.mount(b"copy", bytes(path), b"fuse", ctypes.c_ulong(0), b"fd=%d,rootmode=100000,user_id=0,group_id=0" % device) != 0:
        os.close(device)
        raise unittest.SkipTest(os.strerror(ctypes.get_errno()))
    is_over = threading.Event()

    def serve() -> None:
        while not is_over.is_set():
            select.select([device], [], [], 0.1)
            with contextlib.suppress(BlockingIOError, FileNotFoundError):  # the latter if the request was withdrawn
                request = os.read(device, 2**20)
                _, kind, number = struct.unpack_from("IIQ", request)
                answer = _answer(source, kind, request[_REQUEST_HEAD_BYTES:])
                error, answer = (-errno.ENOSYS, b"") if answer is None else (0, answer)
                os.write(device, struct.pack("IiQ", 16 + len(answer), error, number) + answer)
    server = threading.Thread(target=serve)
    server.start()
    try:
        yield
    finally:
        is_over.set()
        server.join()
        os.close(device)
        libc.umount2(bytes(path), 2)
