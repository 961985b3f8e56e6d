"""Joining and leaving the job, and asking about it."""
from __future__ import annotations

import contextlib
import io
import os
import sys
from typing import Any, Iterable

from . import _interrupt
from ._errors import check, result_of
from ._library import c_string, ffi, lib, sized

PYTHON = 1  # as compares_types

_joined_pid: int | None = None  # a forked child inherits it, and must not finalize
has_ever_joined = False
failing = False  # the program is known to be exiting with an error
has_lost_a_thread = False  # to an exception, in this incarnation
has_failed_to_finalize = False
open_grids: list[Any] = []  # the library holds pointers to their arrays until they are closed, or their job ends
foreign_ranks: set[int] = set()  # those in another language
_keep_alive: list[Any] = []  # what the library may use until it has finalized
open_checkpoints: set[Any] = set()  # as open_grids
sum_of_shot = ""  # inside a shot: a digest of its Shots object's identity, and of its sum's arguments
is_between_shots = False  # in the work of a Shots object, which a restart replays at other steps
open_contexts: set[Any] = set()  # keeps the arrays of unfinished operations alive if the program drops a context
_for_rejoining: list[Any] = []  # what the options of init point to


def despite_a_lost_stream() -> contextlib.suppress:
    """A standard stream may be None, closed or broken. That must not keep the process from joining or leaving."""
    return contextlib.suppress(AttributeError, ValueError, OSError)


def flush_streams() -> None:
    for stream in sys.stdout, sys.stderr:
        with despite_a_lost_stream():
            stream.flush()


def is_joined() -> bool:
    return _joined_pid == os.getpid()


def init(comm: Any = None, *, resilient: bool = False, heap_bytes: int = 0, will_rejoin: bool = False,
         early_set_up: bool = False) -> None:
    """Joins the job. Collective. A program that was not started by a launcher is a job of one rank.

    Args:
        comm: An mpi4py communicator, whose ranks become the job. By default the launcher says who is in it.
        resilient: Under ``halyard run``, leave SIGTERM to the launcher, and so live to save when the machine shuts
            down. A program with checkpoints gives it.
        heap_bytes: Overrides ``HALYARD_HEAP_SIZE``.
        will_rejoin: After a failure the process calls :func:`rejoin`, and its launcher waits for that in place of
            starting it again.
        early_set_up: Promises that until its first checkpoint loop the program uses no file that the job writes. The
            set-up then runs while a lost host's ranks are waited out.
    """
    # These are off by default: halyard/job.h says why, and names the journal's pages.
    options = sized("halyard_init_options", heap_bytes=heap_bytes, set_up_despite_failure=resilient, keep_memory=True,
                    compares_types=PYTHON, will_rejoin=will_rejoin, early_set_up=early_set_up)
    from ._checkpoint import _command  # which imports this module
    options.program = program = ffi.new("char[]", os.fsencode(_command()[0]))
    _for_rejoining.append(program)
    failures: list[BaseException] = []
    if comm is not None:
        def gather_through_mpi(mine: Any, everyone: Any, size: int, _: Any) -> int:
            comm.Allgather(ffi.buffer(mine, size), ffi.buffer(everyone, size * options.ranks))
            return 0

        callback = ffi.callback("halyard_allgather_callback", gather_through_mpi, error=1,
                                onerror=lambda _type, error, _traceback: failures.append(error))
        _for_rejoining.append(callback)
        options.allgather, options.rank, options.ranks = callback, comm.Get_rank(), comm.Get_size()
    if "HALYARD_LAUNCHER_FD" in os.environ and isinstance(sys.stdout, io.TextIOWrapper):
        with despite_a_lost_stream():
            sys.stdout.reconfigure(line_buffering=True)  # or what it has printed would be lost if it were killed
    _interrupt.start()
    status = lib.halyard_init(options)
    if failures:
        raise failures[0]
    check(status)
    _begin_incarnation()


def rejoin() -> None:
    """Leaves this incarnation without waiting for anybody, and joins the next. It needs ``init(will_rejoin=True)``.

    Call it after :class:`PeerFailed`, even from :func:`init`. The program's own arrays stay. Make its groups, grids,
    checkpoints, contexts and symmetric arrays again. It raises :class:`LaunchFailed` if no incarnation follows.
    The old symmetric arrays, inboxes and outboxes keep their memory until the process ends.

    A process that has finished one checkpoint's loop and begun another ends here instead, and starts again from the top.
    """
    global _joined_pid, has_lost_a_thread
    flush_streams()
    try:
        check(lib.halyard_rejoin())
        has_lost_a_thread = False  # its work is done again
    finally:
        if lib.halyard_rank(ffi.new("int*")) == lib.HALYARD_NOT_STARTED:
            _joined_pid = None
    _begin_incarnation()


def _begin_incarnation() -> None:
    global _joined_pid, has_ever_joined
    _joined_pid, has_ever_joined = os.getpid(), True
    open_checkpoints.clear()
    open_grids.clear()
    _keep_alive.clear()
    for context in open_contexts:
        context._in_use.clear()
    foreign_ranks.clear()
    foreign_ranks.update(other for other in range(size()) if result_of("int", lib.halyard_compares_types, other) != PYTHON)


def finalize() -> None:
    global _joined_pid, has_failed_to_finalize
    has_failed_to_finalize |= is_joined()  # until it returns
    _joined_pid = None
    flush_streams()
    status = lib.halyard_finalize()
    _keep_alive.clear()
    check(status)
    has_failed_to_finalize = False


def abort(exit_status: int = 1) -> None:
    """Ends the whole job with that status, and raises SystemExit."""
    global failing
    check(lib.halyard_abort(exit_status))
    failing = True  # if no launcher has heard, the others must see a failure before MPI waits for them at exit
    raise SystemExit(exit_status if exit_status % 256 else int(exit_status != 0))  # only the low byte is seen


def rank() -> int:
    """This process's rank in the job."""
    return int(result_of("int", lib.halyard_rank))


def size() -> int:
    """How many ranks the job has."""
    return int(result_of("int", lib.halyard_size))


def incarnation() -> int:
    """0 at first, and higher after each restart. It is the same at every rank."""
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
