"""Ctrl-C while the main thread is blocked in the library.

Python raises KeyboardInterrupt only between bytecodes, and a collective call cannot be taken back half done. So a
thread learns of SIGINT from Python's wake-up descriptor, and gives the call a moment to return by itself, which leaves
the job usable. If it does not, the process resigns from the job. That fails the call, and the exception is raised.

A process has one wake-up descriptor, which asyncio or the program may take at any time. So each call that waits for
other ranks borrows it, and what arrives meanwhile is passed on to its owner.
"""
from __future__ import annotations

import contextlib
import functools
import os
import select
import signal
import sys
import threading
import time
import traceback
import weakref
from types import FrameType
from typing import Any, Callable

from ._library import lib

_GRACE_SECONDS = 0.5
_WAITING_CALLS = """sync barrier private_broadcast private_allgather private_allreduce group_create group_create_within alloc
    free register quiet quiet_ranks halo_create_typed halo_destroy halo_wait grid_commit grid_destroy grid_wait grid_exchange
    grid_move checkpoint_loop checkpoint_step checkpoint_save checkpoint_wait checkpoint_restore init rejoin finalize""".split()

calling_threads: weakref.WeakSet[threading.Thread] = weakref.WeakSet()  # the other threads that have made such a call
_read_end = _write_end = -1
_unread = select.poll()  # the main thread's way to ask whether the pipe holds anything
_main_thread = 0  # or 0 in a forked child, which has no watcher
_lock = threading.RLock()  # held from reading the pipe until its owner has what was read; a signal handler may make a call
_owner = -1  # the descriptor from which the call that is under way has borrowed
_is_in_waiting_call = _has_resigned = False
_calls = 0  # how many such calls have begun
_raised: list[BaseException] = []  # inside a callback of the call that is under way


def start() -> None:
    global _read_end, _write_end, _main_thread
    if _read_end != -1:
        return
    _read_end, _write_end = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
    _unread.register(_read_end, select.POLLIN)
    _main_thread = threading.main_thread().ident or 0
    if threading.get_ident() == _main_thread and (earlier := signal.set_wakeup_fd(_write_end, warn_on_full_buffer=False)) != -1:
        signal.set_wakeup_fd(earlier)
    for name in _WAITING_CALLS:
        setattr(lib, f"halyard_{name}", functools.partial(_call_interruptibly, getattr(lib, f"halyard_{name}")))
    os.register_at_fork(after_in_child=_after_fork)
    threading.Thread(target=_watch, name="halyard-interrupt", daemon=True).start()


def raise_after_call(_type: object, error: BaseException, _traceback: object) -> None:
    """For a callback's ``onerror``. A signal's handler may run inside a callback, and its exception must not be lost."""
    if threading.get_ident() != _main_thread:
        raise error
    _raised.append(error)


def _after_fork() -> None:
    global _main_thread
    _main_thread = 0
    signal.set_wakeup_fd(-1)


def _call_interruptibly(function: Callable[..., int], *arguments: Any) -> int:
    global _owner, _is_in_waiting_call, _has_resigned, _calls
    if threading.get_ident() != _main_thread:
        calling_threads.add(threading.current_thread())
        return function(*arguments)
    with _lock:
        if _unread.poll(0):  # their handlers have run before the call begins, so these signals are not meant for it
            with contextlib.suppress(OSError):
                os.read(_read_end, 4096)
        _calls += 1
    earlier = signal.set_wakeup_fd(_write_end, warn_on_full_buffer=False)
    try:
        _owner, _is_in_waiting_call, _has_resigned = -1 if earlier == _write_end else earlier, True, False
        status = function(*arguments)
    finally:
        _is_in_waiting_call = False
        if earlier != _write_end and earlier != -1:
            signal.set_wakeup_fd(earlier)
            _pass_on_signals(is_last=True)
    if _raised:
        raise _raised.pop()
    if _has_resigned:  # and the handler, which has run by now, has not raised
        raise KeyboardInterrupt
    return status


def _pass_on_signals(*, is_last: bool = False) -> tuple[bytes, int]:
    """Returns their numbers, and how many calls had begun."""
    global _owner
    numbers = b""
    with _lock:
        with contextlib.suppress(OSError):
            numbers = os.read(_read_end, 4096)
            if _owner != -1:
                os.write(_owner, numbers)
        if is_last:
            _owner = -1
        return numbers, _calls


def _is_meant_to_interrupt() -> bool:
    """The handler of asyncio.run only cancels its task, which cannot happen while that is blocked."""
    handler: Any = signal.getsignal(signal.SIGINT)
    return bool(handler == signal.default_int_handler or (
        _is_in_waiting_call and getattr(getattr(handler, "func", None), "__module__", None) == "asyncio.runners"))


def _position() -> tuple[FrameType, int] | None:
    """Where the main thread is, if that is in this package."""
    frame = sys._current_frames().get(threading.main_thread().ident or 0)
    return (frame, frame.f_lasti) if frame and frame.f_globals.get("__package__") == __package__ else None


def _stays_at(position: tuple[FrameType, int]) -> bool:
    time.sleep(_GRACE_SECONDS)
    return _position() == position


def _watch() -> None:
    global _has_resigned
    # By its name the library knows that this thread cannot end another's wait.
    with contextlib.suppress(OSError), open("/proc/thread-self/comm", "w") as name:
        name.write("halyard-ctrl-c")
    poller = select.poll()
    poller.register(_read_end, select.POLLIN)
    while poller.poll():
        numbers, calls = _pass_on_signals()
        if signal.SIGINT not in numbers or not _is_meant_to_interrupt():
            continue
        if (position := _position()) and _stays_at(position) and _calls == calls:
            _has_resigned = True
            lib.halyard_resign()
            # A communicator's own Allgather, inside halyard_init, cannot be made to return.
            if position[0].f_code.co_name == "gather_through_mpi" and _stays_at(position) and _stays_at(position):
                traceback.print_stack(position[0])
                print("KeyboardInterrupt", file=sys.stderr, flush=True)
                os._exit(128 + signal.SIGINT)
