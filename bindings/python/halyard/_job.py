"""Joining and leaving the job, and asking about it."""
from __future__ import annotations

import atexit
import contextlib
import functools
import io
import os
import signal
import sys
import threading
import traceback
import zlib
from typing import Any, Callable, Iterable

from . import _exit, _interrupt, _places
from ._errors import Error, check, result_of
from ._library import c_string, ffi, lib, sized

_PYTHON = 1  # as compares_types

_joined_pid: int | None = None  # a forked child inherits it, and must not finalize
failing = False  # the program is known to be exiting with an error
final_checks: list[Callable[[], None]] = []  # which may raise once the job has been left
open_grids: list[Any] = []  # the library holds pointers to their arrays until they are closed, or their job ends
foreign_ranks: set[int] = set()  # those in another language, which make none of this package's own collective calls
_keep_alive: list[Any] = []  # what the library may use until it has finalized


def _despite_a_lost_stream() -> contextlib.suppress:
    """A standard stream may be None, closed or broken. That must not keep the process from joining or leaving."""
    return contextlib.suppress(AttributeError, ValueError, OSError)


def _call_path() -> list[int]:
    """As in halyard_init_options. A file counts by its text, since its folder may differ between hosts."""
    def digest(value: object) -> int:
        return zlib.crc32(ascii(value).encode())

    def text_of(file: str) -> bytes:
        try:
            with open(file if os.path.isfile(file) else os.devnull, "rb") as source:
                return source.read()
        except OSError:
            return b""

    calls = [(frame.f_code.co_filename, line) for frame, line in traceback.walk_stack(sys._getframe())]
    main = calls[-1][0]
    others = dict.fromkeys(file for file, _ in calls if file != main)
    return [digest(text_of(main)), digest([line for file, line in calls if file == main]),
            digest([text_of(file) for file in others]), digest([line for file, line in calls if file != main])]


def init(comm: Any = None, *, resilient: bool = False, heap_bytes: int = 0) -> None:
    """Joins the job. Collective. A program that was not started by a launcher is a job of one rank.

    Args:
        comm: An mpi4py communicator, whose ranks become the job. By default the launcher says who is in it.
        resilient: Another rank's failure does not fail this call or later set-up calls. A program that recovers needs
            it. Allocations are then no barriers, so pass one before any rank uses new symmetric memory.
        heap_bytes: Overrides ``HALYARD_HEAP_SIZE``.
    """
    global _joined_pid
    # `resilient` is off by default: halyard/job.h says what it gains and costs, from journal/failure-in-set-up.md.
    options = sized("halyard_init_options", heap_bytes=heap_bytes, set_up_despite_failure=resilient, keep_memory=True,
                    compares_types=_PYTHON, call_path=_call_path())
    failures: list[BaseException] = []
    if comm is not None:
        def gather_through_mpi(mine: Any, everyone: Any, size: int, _: Any) -> int:
            comm.Allgather(ffi.buffer(mine, size), ffi.buffer(everyone, size * options.ranks))
            return 0

        callback = ffi.callback("halyard_allgather_callback", gather_through_mpi, error=1,
                                onerror=lambda _type, error, _traceback: failures.append(error))
        _keep_alive.append(callback)
        options.allgather, options.rank, options.ranks = callback, comm.Get_rank(), comm.Get_size()
    if "HALYARD_LAUNCHER_FD" in os.environ and isinstance(sys.stdout, io.TextIOWrapper):
        with _despite_a_lost_stream():
            sys.stdout.reconfigure(line_buffering=True)  # or what it has printed would be lost if it were killed
    _interrupt.start()
    status = lib.halyard_init(options)
    if failures:
        raise failures[0]
    check(status)
    _joined_pid = os.getpid()
    _exit.watch()
    _places.begin_job()
    open_grids.clear()
    foreign_ranks.clear()
    foreign_ranks.update(other for other in range(size()) if result_of("int", lib.halyard_compares_types, other) != _PYTHON)


def finalize() -> None:
    """Completes this process's writes, waits for every rank to do the same, and leaves the job.

    It is called at exit, unless an exception ended the program: the other ranks must then see a failure. Arrays from
    :func:`zeros` can still be read afterwards.
    """
    global _joined_pid
    _joined_pid = None
    with _despite_a_lost_stream():
        sys.stdout.flush()
    status = lib.halyard_finalize()
    _keep_alive.clear()
    check(status)
    for final_check in final_checks:
        final_check()


def _is_ending_with_an_error() -> bool:
    """Python keeps the latest exception that it has printed. That ended the program if it passed through the outermost frame."""
    frame = getattr(getattr(sys, "last_traceback", None), "tb_frame", None)
    if failing or not hasattr(sys, "last_value") or (frame and frame.f_back):
        return failing
    if not hasattr(sys, "ps1"):  # which a console leaves behind
        return True
    is_at_a_prompt = sys.flags.inspect or os.environ.get("PYTHONINSPECT") or sys.argv[:1] in ([], [""], ["-"])
    return bool(frame and frame.f_code.co_name in ("<module>", "_run_module_as_main") and not is_at_a_prompt)


def _resign_before_joining_threads(join_threads: Callable[[], None]) -> None:
    """Python joins the program's threads before any exit handler runs, and one may be waiting for another rank."""
    if _joined_pid == os.getpid() and _is_ending_with_an_error():
        lib.halyard_resign()
    else:
        _exit.on_end_of_program(_joined_pid == os.getpid(), sys._getframe().f_back)
    join_threads()


# No public hook comes early enough: a program may replace sys.excepthook, and that never sees SystemExit.
if hasattr(threading, "_shutdown"):
    setattr(threading, "_shutdown", functools.partial(_resign_before_joining_threads, threading._shutdown))


@atexit.register
def _finalize_at_exit() -> None:
    if _joined_pid != os.getpid():
        return
    if _is_ending_with_an_error():
        lib.halyard_resign()  # so that no write lands in an array that the interpreter is about to free
        return
    try:
        finalize()
    except Error as error:  # an exception here would leave the exit status at 0
        with _despite_a_lost_stream():
            print(f"halyard.finalize: {error}", file=sys.stderr, flush=True)
        if not _exit.has_error:
            _exit.end_with_status(1)
    except KeyboardInterrupt:
        with _despite_a_lost_stream():
            print("KeyboardInterrupt", file=sys.stderr, flush=True)
        os._exit(128 + signal.SIGINT)


def abort(exit_status: int = 1) -> None:
    """Ends the whole job with that status, and raises SystemExit."""
    global failing
    check(lib.halyard_abort(exit_status))
    failing = True  # if no launcher has heard, the others must see a failure before MPI waits for them at exit
    raise SystemExit(exit_status)


def rank() -> int:
    """This process's rank in the job."""
    return int(result_of("int", lib.halyard_rank))


def size() -> int:
    """How many ranks the job has."""
    return int(result_of("int", lib.halyard_size))


def incarnation() -> int:
    """0 in a process that started with the job, and higher in each replacement."""
    return int(result_of("uint32_t", lib.halyard_incarnation))


def host_of(rank: int, *, current: bool = False) -> int:
    """The host that a rank started on, or with ``current`` the one that it runs on now."""
    return int(result_of("int", lib.halyard_current_host_of if current else lib.halyard_host_of, rank))


def is_out() -> bool:
    """Whether the job has given up on this process, which can then only exit."""
    return bool(result_of("int", lib.halyard_is_out))


def connect(ranks: Iterable[int]) -> None:
    """Opens the paths to these ranks ahead of their first use. It is never required."""
    listed = list(ranks)
    check(lib.halyard_connect(listed, len(listed)))


def counter(name: str) -> int:
    """One of this process's counters. ``halyard info`` lists them."""
    return int(result_of("uint64_t", lib.halyard_counter, c_string(name)))
