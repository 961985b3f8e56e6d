"""A FUSE mount that takes requests and answers none, so that no signal ends a process that touches it."""
import contextlib
import ctypes
import os
import select
import struct
import threading
import unittest
from pathlib import Path
from typing import Iterator

_INIT = 26


@contextlib.contextmanager
def hung_mount(path: Path) -> Iterator[threading.Event]:
    """The event is set once a process is stuck."""
    try:
        device = os.open("/dev/fuse", os.O_RDWR | os.O_NONBLOCK)
    except OSError as error:
        raise unittest.SkipTest(str(error))
    path.mkdir()
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.mount(b"hung", bytes(path), b"fuse", ctypes.c_ulong(0), b"fd=%d,rootmode=40000,user_id=0,group_id=0" % device) != 0:
        os.close(device)
        raise unittest.SkipTest(os.strerror(ctypes.get_errno()))
    is_stuck, is_over = threading.Event(), threading.Event()

    def take_requests() -> None:
        while not is_over.is_set():
            select.select([device], [], [], 0.1)
            with contextlib.suppress(BlockingIOError):
                _, kind, number = struct.unpack_from("IIQ", os.read(device, 2**20))
                if kind == _INIT:
                    os.write(device, struct.pack("IiQII56x", 80, 0, number, 7, 23))  # the length, and protocol 7.23
                else:
                    is_stuck.set()
    taker = threading.Thread(target=take_requests)
    taker.start()
    try:
        yield is_stuck
    finally:
        is_over.set()
        taker.join()
        os.close(device)
        libc.umount2(bytes(path), 2)
