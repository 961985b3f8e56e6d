"""Checkpoints, and the loop that recovers from failures."""
from __future__ import annotations

import dataclasses
import numbers
import os
import sys
from types import SimpleNamespace
from typing import Any, Callable, Literal, Mapping, TypeVar

from . import _job
from ._arrays import Array, checked, first_element
from ._errors import Error, check, result_of
from ._grid import _grids
from ._group import Group, world
from ._library import c_string, choose, ffi, lib, sized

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
        directory: Each checkpoint is also written here, and a new job resumes from the newest whole one.
        name: Tells apart the objects that share a directory.
        description: Whatever must be equal for a checkpoint to be valid, such as the model and its size.
        interval_steps: Save whenever the step is a multiple of this. With 0 the library chooses.
        seconds_between_failures: Its first guess for that choice. 0 means 600.
        hosts_lost: How many hosts may be lost at once. 0 means 2.
        start_again_if_lost: If more than that is lost, go back to the initial state instead of raising
            :class:`NoCheckpoint`.
    """

    def __init__(self, state: Mapping[str, Array] | SimpleNamespace, *, group: Group = world,
                 directory: str | os.PathLike[str] | None = None, name: str | None = None, description: str | None = None,
                 interval_steps: int = 0, seconds_between_failures: float = 0, hosts_lost: int = 0,
                 redundancy: Literal["default", "copies", "erasure_code"] = "default",
                 start_again_if_lost: bool = False) -> None:
        self._state: Mapping[str, Array] = vars(state) if isinstance(state, SimpleNamespace) else state
        self._layouts = {key: _layout(key, array) for key, array in self._state.items()}
        self._arrays: dict[str, Array] = {}  # those that `_pointers` point into
        self._pointers = ffi.new("void*[]", len(self._layouts))
        self._follow_state()

        texts = {"directory": directory and os.fspath(directory), "name": name, "description": description,
                 "program": os.path.basename(sys.argv[0])}
        strings = {key: c_string(text or None) for key, text in texts.items()}
        options = sized("halyard_checkpoint_options", **strings, interval_steps=interval_steps, hosts_lost=hosts_lost,
                        seconds_between_failures=seconds_between_failures, start_again_if_lost=start_again_if_lost,
                        redundancy=choose("redundancy", redundancy, _REDUNDANCIES))
        self._handle = result_of("halyard_checkpoint", lib.halyard_checkpoint_create, group._handle, options)
        _checkpoints.add(self)
        self._added = False

    def close(self) -> None:
        """Destroys the object. Its files stay."""
        status = lib.halyard_checkpoint_destroy(self._handle)
        _checkpoints.discard(self)
        check(status)

    def run(self, work: Callable[[int], Result]) -> Result | None:
        """Calls ``work(first_step)`` until it has returned at every member, and returns its result. Collective.

        When a member fails, ``work`` is left by :class:`PeerFailed`. The group then recovers, the state is restored,
        and ``work`` is called again with the checkpoint's step. It must call :meth:`step` before each step. Write the
        results inside it: a replacement that comes after the others have finished never calls it, and gets None.
        """
        status, first = ffi.new("halyard_status*"), ffi.new("uint64_t*")
        result, failure = None, None
        self._prepare()
        while lib.halyard_checkpoint_loop(self._handle, status, first):
            try:
                result, failure = work(first[0]), None
            except Error as error:
                status[0], failure = error.status, error
            except SystemExit as leaving:
                if leaving.code:  # an exit handler cannot see the status, and would finalize as if all were well
                    _job.failing = True
                raise
            self._follow_state()
        if failure and failure.status == status[0]:
            raise failure
        check(status[0])
        return result

    def step(self, step: int) -> None:
        """Every member calls it when the state is that from which ``step`` is computed. It saves if that is due."""
        self._prepare()
        check(lib.halyard_checkpoint_step(self._handle, step))

    def save(self, step: int) -> None:
        """Copies the state now, and starts to save it in the background. Collective."""
        self._prepare()
        check(lib.halyard_checkpoint_save(self._handle, step))

    def wait(self) -> None:
        """Returns when the latest checkpoint has been saved by every member. Collective."""
        check(lib.halyard_checkpoint_wait(self._handle))

    def restore(self) -> int:
        """For a loop of your own: restores the state and returns its step, or raises :class:`NoCheckpoint`.

        Collective. Call it before the first save, and after each :meth:`Group.recover`.
        """
        self._prepare()
        return int(result_of("uint64_t", lib.halyard_checkpoint_restore, self._handle))

    @property
    def info(self) -> CheckpointInfo:
        """What has been saved, what it costs, and where the latest restore came from."""
        info = sized("halyard_checkpoint_info")
        check(lib.halyard_checkpoint_get_info(self._handle, info))
        values = {field.name: getattr(info, field.name) for field in dataclasses.fields(CheckpointInfo)}
        origin = ffi.string(ffi.cast("halyard_origin", info.origin)).removeprefix("HALYARD_ORIGIN_").lower()
        return CheckpointInfo(**values | {"origin": origin, "in_directory": bool(info.in_directory)})

    def _prepare(self) -> None:
        """The arrays are added at the first use, when the program has made its grids. Their names hold their types and
        this rank's blocks, so that a new job in which it has another block, as on other hosts, is refused the files."""
        self._follow_state()
        if self._added:
            return
        self._added = True
        blocks = "".join(sorted(f" of the block {grid.block.shape} at {grid.block.first}" for grid in _grids))
        for index, (key, array) in enumerate(self._arrays.items()):
            name = c_string(f"{key}: {array.dtype}{list(array.shape)}{'' if array.flags.c_contiguous else ' F'}{blocks}")
            check(lib.halyard_checkpoint_add_pointer(self._handle, name, self._pointers + index, array.nbytes))

    def _follow_state(self) -> None:
        """Points the library at the arrays that the state holds now."""
        if self._state.keys() != self._layouts.keys():
            raise ValueError(f"the state had the entries {list(self._layouts)}, and now has {list(self._state)}")
        changed = False
        for index, (key, layout) in enumerate(self._layouts.items()):
            if (array := self._state[key]) is not self._arrays.get(key):
                if _layout(key, array) != layout:
                    raise ValueError(f"the state's {key!r} has changed its shape, order or dtype")
                self._arrays[key], self._pointers[index], changed = array, first_element(array), True
        if changed and len({id(array) for array in self._arrays.values()}) < len(self._arrays):
            raise ValueError("two of the state's entries are the same array, so a restore could not give both back")


def _layout(key: str, array: Any) -> tuple[Any, ...]:
    if isinstance(array, numbers.Number):
        raise TypeError(f"the state's {key!r} is a number, which cannot be restored in place; keep it in an array of one element")
    if not checked(array, f"the state's {key!r}", writable=True).flags.forc:
        raise ValueError(f"the state's {key!r} must be contiguous; give the whole array, with its ghost cells")
    return array.shape, array.flags.c_contiguous, array.dtype


_checkpoints: set[Checkpoint] = set()  # the library holds pointers into them until they are closed
