"""Checkpoints, and the loop that recovers from failures."""
from __future__ import annotations

import dataclasses
import os
import sys
from types import SimpleNamespace
from typing import Callable, Literal, MutableMapping, TypeVar

from . import _job
from ._arrays import Array
from ._errors import Error, check, result_of
from ._grid import _grids
from ._group import Group, world
from ._library import c_string, choose, ffi, lib, sized
from ._state import State

Result = TypeVar("Result")

_REDUNDANCIES = {"default": lib.HALYARD_REDUNDANCY_DEFAULT, "copies": lib.HALYARD_REDUNDANCY_COPIES,
                 "erasure_code": lib.HALYARD_REDUNDANCY_ERASURE_CODE}


@dataclasses.dataclass(frozen=True)
class CheckpointInfo:
    """The fields of ``halyard_checkpoint_info``. ``origin`` is "start", "memory", "directory" or "lost"."""

    origin: str
    saves: int
    saved_step: int
    hosts_lost: int
    ranks_lost: int
    in_directory: bool
    failures: int
    cost_seconds: float
    save_seconds: float
    interval_seconds: float


class Checkpoint:
    """A group's state, saved in the background to other hosts' memory and restored after a failure.

    The job must have been joined by ``init(resilient=True)``. Every member gives the same options.

    Args:
        state: A dict or a ``SimpleNamespace`` of contiguous arrays. It is looked at afresh at each save and restore,
            so its entries may be swapped, or replaced by others of the same shape and dtype. Use the arrays through
            it: a variable that is swapped elsewhere is not followed. Keep a number in an array of one element.
            A restore writes into the arrays of entries that have at most been swapped.
            An entry that has been replaced is given a new array. Fields are bound to the entries as at the save.
        directory: Each checkpoint is also written here, and a new job resumes from the newest whole one.
        name: Tells apart the objects that share a directory.
        description: Whatever must be equal for a checkpoint to be valid, such as the model and its size.
        interval_steps: Save whenever the step is a multiple of this. With 0 the library chooses.
        seconds_between_failures: Its first guess for that choice. 0 means 600.
        hosts_lost: How many hosts may be lost at once. 0 means 2.
        start_again_if_lost: If more than that is lost, go back to the initial state instead of raising
            :class:`NoCheckpoint`.
    """

    def __init__(self, state: MutableMapping[str, Array] | SimpleNamespace, *, group: Group = world,
                 directory: str | os.PathLike[str] | None = None, name: str | None = None, description: str | None = None,
                 interval_steps: int = 0, seconds_between_failures: float = 0, hosts_lost: int = 0,
                 redundancy: Literal["default", "copies", "erasure_code"] = "default",
                 start_again_if_lost: bool = False) -> None:
        # `start_again_if_lost` is off by default: halyard/checkpoint.h says why, and when to turn it on.
        self._group, self._state = group, State(vars(state) if isinstance(state, SimpleNamespace) else state)
        texts = {"directory": directory and os.fspath(directory), "name": name, "description": description,
                 "program": _program()}
        strings = {key: c_string(text or None) for key, text in texts.items()}
        options = sized("halyard_checkpoint_options", **strings, interval_steps=interval_steps, hosts_lost=hosts_lost,
                        seconds_between_failures=seconds_between_failures, start_again_if_lost=start_again_if_lost,
                        redundancy=choose("redundancy", redundancy, _REDUNDANCIES))
        self._handle = result_of("halyard_checkpoint", lib.halyard_checkpoint_create, group._handle, options)
        _checkpoints.add(self)
        check(lib.halyard_checkpoint_set_shape(self._handle, c_string(repr(self._state.names()))))
        errors: list[BaseException] = []
        self._restore_errors = errors  # the callback must not refer to this object, or the state would outlive it
        self._on_start, self._on_restore = (
            ffi.callback("void(void)", function, onerror=lambda _type, error, _traceback: errors.append(error))
            for function in (self._state.copy_symmetric_arrays_again, self._state.restore_symmetric_arrays))
        check(lib.halyard_checkpoint_on_start(self._handle, self._on_start))
        check(lib.halyard_checkpoint_on_restore(self._handle, self._on_restore))
        self._added = self._has_looped = self._is_start_unread = self._is_in_work = False

    def close(self) -> None:
        """Destroys the object. Its files stay."""
        status = lib.halyard_checkpoint_destroy(self._handle)
        _checkpoints.discard(self)
        self._state.close()
        check(status)

    def run(self, work: Callable[[int], Result]) -> Result | None:
        """Calls ``work(first_step)`` until it has returned at every member, and returns its result. Collective.

        When a member fails, ``work`` is left by :class:`PeerFailed`. The group then recovers, the state is restored,
        and ``work`` is called again with the checkpoint's step. It must call :meth:`step` before each step. Write the
        results inside it: a replacement that comes after the others have finished never calls it, and gets None.

        If ``work`` raises an exception of its own, calling this again takes every member back to the latest checkpoint.
        """
        status, first = ffi.new("halyard_status*"), ffi.new("uint64_t*")
        result, failure = None, None
        self._add_state()
        if self._is_in_work:  # the library would take the work that an exception has left for work that has succeeded
            lib.halyard_checkpoint_loop(self._handle, ffi.new("halyard_status*", lib.HALYARD_INTERNAL_ERROR), first)
        while True:
            self._state.prepare_restore(as_copies=not self._has_looped)  # the first call reads the initial state
            self._is_in_work = True
            has_work = lib.halyard_checkpoint_loop(self._handle, status, first)
            self._has_looped |= bool(has_work)  # a call that has failed may not have read it
            self._is_start_unread = not self._has_looped
            self._raise_restore_error()
            if not has_work:
                break
            self._state.finish_restore(first[0])
            try:
                self._state.turns.share(self._group)
                result, failure = work(first[0]), None
                self._state.end_work()
            except Error as error:
                status[0], failure = error.status, error
            except SystemExit as leaving:
                if leaving.code:  # an exit handler cannot see the status, and would finalize as if all were well
                    _job.failing = True
                raise
        self._is_in_work = False
        self._state.release()
        if failure and failure.status == status[0]:
            raise failure
        check(status[0])
        return result

    def step(self, step: int) -> None:
        """Every member calls it when the state is that from which ``step`` is computed. It saves if that is due."""
        self._add_state()
        self._state.begin_step(step)
        check(lib.halyard_checkpoint_step(self._handle, step))

    def save(self, step: int) -> None:
        """Copies the state now, and starts to save it in the background. Collective."""
        self._add_state()
        self._state.begin_save(step)
        check(lib.halyard_checkpoint_save(self._handle, step))

    def wait(self) -> None:
        """Returns when the latest checkpoint has been saved by every member. Collective."""
        check(lib.halyard_checkpoint_wait(self._handle))

    def restore(self) -> int:
        """For a loop of your own: restores the state and returns its step, or raises :class:`NoCheckpoint`.

        Collective. Call it before the first save, and after each :meth:`Group.recover`.
        """
        self._add_state()
        self._state.prepare_restore(as_copies=self._is_start_unread)
        try:
            step = int(result_of("uint64_t", lib.halyard_checkpoint_restore, self._handle))
            self._is_start_unread = False
        finally:
            self._raise_restore_error()
        self._state.finish_restore(step)
        self._state.turns.share(self._group)
        return step

    @property
    def info(self) -> CheckpointInfo:
        """What has been saved, what it costs, and where the latest restore came from."""
        info = sized("halyard_checkpoint_info")
        check(lib.halyard_checkpoint_get_info(self._handle, info))
        values = {field.name: getattr(info, field.name) for field in dataclasses.fields(CheckpointInfo)}
        origin = ffi.string(ffi.cast("halyard_origin", info.origin)).removeprefix("HALYARD_ORIGIN_").lower()
        return CheckpointInfo(**values | {"origin": origin, "in_directory": bool(info.in_directory)})

    def _raise_restore_error(self) -> None:
        """An exception, such as KeyboardInterrupt, cannot pass through the library."""
        del self._restore_errors[1:]
        if self._restore_errors:
            raise self._restore_errors.pop()

    def _add_state(self) -> None:
        """The arrays are added at the first use, when the program has made its grids. Their names hold their types."""
        if self._added:
            return
        parts = list(self._state.begin([field for grid in _grids for field in grid._fields], self._group))
        self._added = True
        for name, pointer, size in parts:
            check(lib.halyard_checkpoint_add_pointer(self._handle, c_string(name), pointer, size))


def _program() -> str:
    """The script's name. That of every package is __main__.py, so a module is known by the name that -m was given."""
    spec = getattr(sys.modules.get("__main__"), "__spec__", None)
    if spec and spec.name != "__main__":
        return str(spec.name).removesuffix(".__main__")
    return os.path.basename(os.path.abspath(sys.argv[0]).removesuffix("/__main__.py")) if sys.argv[0] else ""


_checkpoints: set[Checkpoint] = set()  # the library holds pointers into them until they are closed
