"""Checkpoints, and the loop that goes on from them."""
from __future__ import annotations

import dataclasses
import functools
import hashlib
import itertools
import marshal
import math
import os
import re
import sys
import threading
from types import FrameType, SimpleNamespace
from typing import Any, Callable, Iterator, Literal, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from . import _job
from ._arrays import Array, address_of, checked
from ._errors import Error, check, result_of
from ._functions import Functions
from ._grid import Field, Grid
from ._group import Group, world
from ._library import c_string, choose, ffi, lib, private, sized
from ._state import Entries, State

Result = TypeVar("Result")

_serials = itertools.count()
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

    Every member gives the same options. Each object of one group needs its own ``name`` or ``description``.

    Args:
        state: A dict or a ``SimpleNamespace`` of contiguous arrays and :class:`Levels`. Each name is fixed to the array
            that it has now, and a restore writes into that. If an entry is rebound, the next step raises ValueError.
            Keep a number in an array of one element. A job of another size resumes if every entry is a field's, or is marked.
        directory: Each checkpoint is also written here, and a new job resumes from the newest whole one.
        name: Tells apart the objects that share a group or a directory.
        description: Whatever must be equal for a checkpoint to be valid, such as the model and its size.
            Without one, only the same script with the same arguments and working directory resumes.
        interval_steps: Save whenever the step is a multiple of this. With 0 the library chooses.
        directory_interval_steps: If not 0, the directory gets a checkpoint only once in so many steps. A job that loses
            the later ones, which stay with the hosts, goes back to that with a warning.
        seconds_between_failures: Its first guess for that choice. 0 means 600.
        hosts_lost: How many hosts may be lost at once. With 0 the library chooses.
        start_again_if_lost: If more than that is lost, go back to the initial state instead of raising
            :class:`NoCheckpoint`.
    """

    def __init__(self, state: Entries | SimpleNamespace, *, group: Group = world,
                 directory: str | os.PathLike[str] | None = None, name: str | None = None, description: str | None = None,
                 interval_steps: int = 0, seconds_between_failures: float = 0, hosts_lost: int = 0,
                 redundancy: Literal["default", "copies", "erasure_code"] = "default",
                 start_again_if_lost: bool = False, directory_interval_steps: int = 0) -> None:
        # The last two are off by default: halyard/checkpoint.h says why, and when to turn them on.
        if _job.is_between_shots:
            raise ValueError("in the work of a Shots object, only a shot may make a Checkpoint; give this loop to its sum")
        if _job.sum_of_shot:  # it may be saved though its sum's arguments are not, so its name must tell it from others
            name = f"{name or f'rank-{group.rank_of(0)}'}-{_job.sum_of_shot}"
        self._serial = next(_serials)
        self._state = State(vars(state) if isinstance(state, SimpleNamespace) else state, group)
        texts = {"directory": directory and os.fspath(directory), "name": name, "description": description,
                 "program": _program()}
        strings = {key: c_string(text or None) for key, text in texts.items()}
        options = sized("halyard_checkpoint_options", **strings, interval_steps=interval_steps, hosts_lost=hosts_lost,
                        seconds_between_failures=seconds_between_failures, start_again_if_lost=start_again_if_lost,
                        redundancy=choose("redundancy", redundancy, _REDUNDANCIES), directory_interval_steps=directory_interval_steps)
        words = [ffi.new("char[]", os.fsencode(word)) for word in _command()]
        self._handle = result_of("halyard_checkpoint", lib.halyard_checkpoint_create_for, group._handle, options, words, len(words))
        self._parts, self._is_in_work = list(self._state.parts()), False
        _job.open_checkpoints.add(self)
        for part_name, part in self._parts:
            check(lib.halyard_checkpoint_add(self._handle, c_string(part_name), ffi.cast("void*", address_of(part)), part.nbytes))
        self._marked: set[str] = set()  # the parts that need no search for fields
        self._functions = Functions()

    def add_functions(self, name: str, save: Callable[[], Any], restore: Callable[[bytes], object]) -> None:
        """Adds state that is no array, such as an optimizer's. ``save`` returns it as bytes, of any size, and ``restore`` gets those.

        They run inside this object's calls, which raise whatever they raise. Call it before :meth:`run` or :meth:`restore`.
        """
        self._functions.add(self._handle, name, save, restore)

    def add_input(self, path: str | os.PathLike[str]) -> None:
        """Declares a file or folder that the work reads. A restore raises :class:`Mismatch` if it has changed since the save.

        Call it before :meth:`run` or :meth:`restore`. To say that the work reads no file, give ``os.devnull``.
        """
        check(lib.halyard_checkpoint_add_input(self._handle, c_string(os.fsdecode(path))))

    def mark_alike(self, name: str) -> None:
        """Says that every member holds this entry alike, so that a job of any size can resume with it."""
        self._mark(name, lib.halyard_checkpoint_mark_alike)
        for mask_name, _ in self._masks_of(name):
            check(lib.halyard_checkpoint_mark_alike(self._handle, c_string(mask_name)))

    def mark_empty(self, *names: str) -> None:
        """Says that these entries, or else all, are empty at the start: :meth:`run` fills them with zeros unless it resumes."""
        for name in names:
            for part_name in [*self._state.part_names(name), *(mask_name for mask_name, _ in self._masks_of(name))]:
                check(lib.halyard_checkpoint_mark_empty(self._handle, c_string(part_name)))
        if not names:
            check(lib.halyard_checkpoint_mark_empty(self._handle, ffi.NULL))

    def mark_repeatable(self) -> None:
        """Says that a restart makes the initial state again, to the bit, so that :meth:`run` need not save it first."""
        check(lib.halyard_checkpoint_mark_repeatable(self._handle))

    def mark_field(self, name: str, field: Field) -> None:
        """Says that this entry is laid out as the field. The arrays that were given to :meth:`Grid.add_field` need no mark."""
        for array in self._state.arrays_of(name):
            field._alike(array)
        for part_name in self._state.part_names(name):
            self._mark_field(part_name, field)

    def mark_field_alike(self, name: str, field: Field) -> None:
        """The same for a field of a smaller group's grid, if every group holds it alike. The groups may then change."""
        for array in self._state.arrays_of(name):
            field._alike(array)
        self._mark(name, lib.halyard_checkpoint_mark_field_alike, field._grid._handle, field._index)

    def mark_cells(self, name: str, grid: Grid, cells: ArrayLike, axis: int = 0) -> None:
        """Says that along ``axis`` this entry has values for those cells of the member's block, such as receivers' traces.

        ``cells`` has a row of global indices for each. There may be none.
        """
        places = np.asarray(cells, np.int64).reshape(-1, len(grid.shape))
        array = self._state.arrays_of(name)[0]
        if not array.flags.c_contiguous or array.shape[axis] != len(places):
            raise ValueError(f"{name!r} must be in C order, and {len(places)} long along axis {axis}")
        if ((places < grid.block.first) | (places >= np.add(grid.block.first, grid.block.shape))).any():
            raise ValueError(f"the cells of {name!r} must lie in this member's block, and be given by their global indices")
        boxes = [{"low": low, "high": high} for low, high in zip(places.tolist(), (places + 1).tolist())]
        self._mark(name, lib.halyard_checkpoint_mark_cells, grid._handle, boxes, len(boxes),
                   array.itemsize * math.prod(array.shape[axis:][1:]), math.prod(array.shape[:axis]))
        for mask_name, masked in self._masks_of(name):
            if not masked.dtype.names:
                check(lib.halyard_checkpoint_mark_cells(self._handle, c_string(mask_name), grid._handle, boxes, len(boxes),
                                                        math.prod(array.shape[axis:][1:]), math.prod(array.shape[:axis])))

    def _masks_of(self, name: str) -> list[tuple[str, Array]]:
        return [*filter(None, map(self._state.mask_of, self._state.part_names(name)))]

    def _mark_field(self, part_name: str, field: Field) -> None:
        check(lib.halyard_checkpoint_mark_field(self._handle, c_string(part_name), field._grid._handle, field._index))
        self._marked.add(part_name)
        if (mask := self._state.mask_of(part_name)) and mask[1].flags.c_contiguous and not mask[1].dtype.names:
            check(private.halyard_private_checkpoint_mark_mask(self._handle, c_string(mask[0]), field._grid._handle, field._index))

    def _mark(self, name: str, function: Any, *arguments: Any) -> None:
        for part_name in self._state.part_names(name):
            check(function(self._handle, c_string(part_name), *arguments))
            self._marked.add(part_name)

    def _prepare_restore(self) -> None:
        self._state.prepare()
        for part_name, part in self._parts:
            for field in [] if part_name in self._marked else self._state.fields_in(part):
                self._mark_field(part_name, field)
            self._marked.add(part_name)

    def track(self, name: str) -> None:
        """For a large entry that changes little: a save then copies it only where :meth:`changed` has said.

        Call it before :meth:`run` or :meth:`restore`.
        """
        for part_name in self._state.part_names(name):
            check(lib.halyard_checkpoint_track(self._handle, c_string(part_name)))

    def changed(self, view: Array) -> None:
        """Says that this view of a tracked entry, such as ``snapshots[k]``, has been written.

        Call it after each write, and before the next :meth:`step` or :meth:`save`. A save that finds a change
        which was not named raises an error.
        """
        view = checked(view, "what has changed", writable=False)
        if view.size:
            reaches = [(extent - 1) * stride for extent, stride in zip(view.shape, view.strides)]
            lowest = address_of(view) + sum(min(reach, 0) for reach in reaches)
            span = sum(abs(reach) for reach in reaches) + view.itemsize
            check(lib.halyard_checkpoint_changed(self._handle, ffi.cast("void*", lowest), span))

    def close(self) -> None:
        """Destroys the object. Its files stay."""
        status = lib.halyard_checkpoint_destroy(self._handle)
        _job.open_checkpoints.discard(self)
        check(status)

    def run(self, work: Callable[[int], Result]) -> Result | None:
        """Calls ``work(first_step)`` until it has returned at every member, and returns its result. Collective.

        ``first_step`` is that of the checkpoint from which the state has been restored, or 0. ``work`` must call
        :meth:`step` before each step, and should write the results.

        When a member fails, ``work`` is left by :class:`PeerFailed`. Under ``halyard run --restarts`` the process then
        ends inside this call, with only its standard streams flushed, so open files with :func:`open_file`.
        Otherwise, or after ``init(will_rejoin=True)``, this call raises the error.
        """
        status, first = ffi.new("halyard_status*"), ffi.new("uint64_t*")
        result, failure = None, None
        self._prepare_restore()
        if self._is_in_work:  # the library would take the work that an exception has left for work that has succeeded
            self._loop(ffi.new("halyard_status*", lib.HALYARD_INTERNAL_ERROR), first)
        while self._loop(status, first):
            self._state.finish_restore()
            try:
                result, failure = work(first[0]), None
            except Error as error:
                status[0], failure = error.status, error
            except SystemExit:  # the work is unfinished, so the rank must not finalize
                _job.failing = True
                raise
            finally:  # the program may catch an exception of its own, and make further objects outside this loop
                lib.halyard_checkpoint_leave_body(self._handle)
        if failure and failure.status == status[0]:
            raise failure
        check(status[0])
        return result

    def step(self, step: int) -> None:
        """Every member calls it when the state is that from which ``step`` is computed. It saves if that is due."""
        self._state.prepare()
        self._check(lib.halyard_checkpoint_step(self._handle, step))

    def save(self, step: int) -> None:
        """Copies the state now, and starts to save it in the background. Collective."""
        self._state.prepare()
        self._check(lib.halyard_checkpoint_save(self._handle, step))

    def wait(self) -> None:
        """Returns when the latest checkpoint has been saved by every member. Collective."""
        check(lib.halyard_checkpoint_wait(self._handle))

    def restore(self) -> int:
        """For a loop of your own: restores the state and returns its step, or raises :class:`NoCheckpoint`.

        Collective. Call it before the first save.
        """
        self._prepare_restore()
        step = ffi.new("uint64_t*")
        self._check(lib.halyard_checkpoint_restore(self._handle, step))
        self._state.finish_restore()
        return int(step[0])

    @property
    def info(self) -> CheckpointInfo:
        """What has been saved, what it costs, and where the latest restore came from."""
        info = sized("halyard_checkpoint_info")
        check(lib.halyard_checkpoint_get_info(self._handle, info))
        values = {field.name: getattr(info, field.name) for field in dataclasses.fields(CheckpointInfo)}
        origin = ffi.string(ffi.cast("halyard_origin", info.origin)).removeprefix("HALYARD_ORIGIN_").lower()
        return CheckpointInfo(**values | {"origin": origin, "in_directory": bool(info.in_directory)})

    def _job_and_consent(self) -> tuple[int, bool]:
        """A number that tells this job from any other, and whether HALYARD_SAME_WORK is on."""
        job, is_same_work = ffi.new("uint64_t*"), ffi.new("bool*")
        check(private.halyard_private_checkpoint_get_job(self._handle, job, is_same_work))
        return int(job[0]), bool(is_same_work[0])

    def _step_and_save(self, step: int) -> None:
        self._state.prepare()
        self._check(private.halyard_private_checkpoint_step_and_save(self._handle, step))

    def _steps(self, count: int) -> Iterator[int]:
        """:meth:`run` and :meth:`step` for a ``for`` loop inside another object's work. After a ``break``, call :meth:`_end_steps`."""
        status, first = ffi.new("halyard_status*"), ffi.new("uint64_t*")
        self._prepare_restore()
        if not self._loop(status, first):
            check(status[0])
        self._state.finish_restore()
        try:
            for step in range(first[0], count):
                self.step(step)
                yield step
        finally:
            lib.halyard_checkpoint_leave_body(self._handle)
        self._end_steps()

    def _end_steps(self) -> None:
        status = ffi.new("halyard_status*")
        if self._is_in_work:
            self._state.prepare()
            self._loop(status, ffi.new("uint64_t*"))
        check(status[0])

    def _loop(self, status: Any, first: Any) -> bool:
        _job.flush_streams()  # the library may end the process, even if it learns of a failure only in this call
        self._is_in_work = True  # in case Ctrl-C is raised as the call returns
        self._is_in_work = bool(lib.halyard_checkpoint_loop(self._handle, status, first))
        self._functions.raise_any()
        return self._is_in_work

    def _check(self, status: int) -> None:
        self._functions.raise_any()
        check(status)


def _program() -> str:
    """The script's name. That of every package is __main__.py, so a module is known by the name that -m was given."""
    spec = _main().get("__spec__")
    if spec and spec.name != "__main__":
        return str(spec.name).removesuffix(".__main__")
    return os.path.basename(os.path.abspath(sys.argv[0]).removesuffix("/__main__.py")) if sys.argv[0] else ""


def _command() -> list[str]:
    """The script as it was found, or else its code, and its arguments."""
    outer = _SCRIPT or _script() or _WORDS[0]  # with -m, a package may import this before its script is found
    inner = _path_of(_main()) or outer
    return [inner, *_WORDS[1:]] if inner == outer else [inner, "under", outer, *_WORDS[1:]]


def _frames() -> Iterator[FrameType]:
    """Those of the main thread, the innermost first."""
    frame: FrameType | None = sys._current_frames().get(threading.main_thread().ident or 0) or sys._getframe(1)
    while frame:
        yield frame
        frame = frame.f_back


def _main() -> dict[str, Any]:
    """The script's variables. A tool such as cProfile runs it in a namespace that is no module's."""
    return next((frame.f_globals for frame in _frames() if frame.f_globals.get("__name__") == "__main__" and "__file__" in frame.f_globals),
                getattr(sys.modules.get("__main__"), "__dict__", {}))


def _is_stream(path: str) -> bool:
    return re.fullmatch(r"-|<stdin>|/dev/stdin|/(dev|proc/\w+)/fd/\d+", path) is not None


def _path_of(variables: dict[str, Any]) -> str | None:
    path = variables.get("__file__")
    return _resolved(os.fspath(path)) if path and not _is_stream(os.fspath(path)) else None


@functools.lru_cache(maxsize=None)  # the program may change its working directory later
def _resolved(path: str) -> str:
    return os.path.realpath(path)


def _script() -> str | None:
    """The one that the interpreter was given."""
    if not _is_stream(_WORDS[0]):
        return _path_of(getattr(sys.modules.get("__main__"), "__dict__", {}))
    *_, frame = _frames()  # standard input has been read, and only the compiled code is left
    return f"<stdin {hashlib.sha256(marshal.dumps(frame.f_code, 2)).hexdigest()[:16]}>"


def _words() -> list[str]:
    """The command line, without the interpreter and its own options."""
    with open("/proc/self/cmdline", "rb") as file:  # a program may have taken words out of sys.argv
        words = [os.fsdecode(word) for word in file.read().split(b"\0")[1:-1]]
    while words and words[0].startswith("-") and words[0] != "-":
        option = re.fullmatch(r"-[a-zA-Z]*?([cmWX])(.*)", words.pop(0), re.DOTALL)
        if option and option[2]:
            words.insert(0, option[2])
        if option and option[1] in "cm":
            break
        if option:
            del words[:1]
    return words or ["-"]


_WORDS = _words()
_SCRIPT = _script()
_path_of(_main())
