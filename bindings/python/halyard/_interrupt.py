"""Ctrl-C while the main thread is blocked in the library.

Python raises KeyboardInterrupt only between bytecodes, and a collective call cannot be taken back half done. So a
thread learns of SIGINT from Python's wake-up descriptor, and gives the call a moment to return by itself, which leaves
the job usable. If it does not, the process resigns from the job. That fails the call, and the exception is raised.
"""
from __future__ import annotations

import os
import signal
import sys
import threading
import time
import traceback
from types import FrameType

from ._library import lib

_GRACE_SECONDS = 0.5
_started = False


def start() -> None:
    """Does nothing if the program uses the wake-up descriptor itself, as asyncio does."""
    global _started
    if _started or threading.current_thread() is not threading.main_thread():
        return
    read_end, write_end = os.pipe()
    os.set_blocking(write_end, False)
    if (earlier := signal.set_wakeup_fd(write_end, warn_on_full_buffer=False)) != -1:
        signal.set_wakeup_fd(earlier)
        os.close(read_end)
        os.close(write_end)
        return
    _started = True
    os.register_at_fork(after_in_child=lambda: signal.set_wakeup_fd(-1))
    threading.Thread(target=_watch, args=[read_end], name="halyard-interrupt", daemon=True).start()


def _position() -> tuple[FrameType, int] | None:
    """Where the main thread is, if that is in this package."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    return (frame, frame.f_lasti) if frame and frame.f_globals.get("__package__") == __package__ else None


def _stays_at(position: tuple[FrameType, int]) -> bool:
    time.sleep(_GRACE_SECONDS)
    return _position() == position


def _watch(descriptor: int) -> None:
    while True:
        if signal.SIGINT not in os.read(descriptor, 64) or signal.getsignal(signal.SIGINT) != signal.default_int_handler:
            continue
        if (position := _position()) and _stays_at(position):
            lib.halyard_resign()
            # halyard_init and halyard_finalize cannot be made to return.
            if _stays_at(position) and _stays_at(position):
                traceback.print_stack(position[0])
                print("KeyboardInterrupt", file=sys.stderr, flush=True)
                os._exit(128 + signal.SIGINT)
