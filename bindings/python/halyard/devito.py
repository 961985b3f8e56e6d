"""Runs a Devito operator's time loop under the checkpoint loop, and carries its halos on halo objects.

It needs Devito, which ``import halyard`` does not. docs/devito.md is the guide.
"""
from __future__ import annotations

import collections
import contextlib
import ctypes
import hashlib
import inspect
import math
import os
import traceback
import weakref
from typing import Any, Iterator

import numpy as np

try:
    import devito
except ImportError as _error:
    raise ImportError(f"halyard.devito needs Devito, which this Python cannot import: {_error}") from _error
from devito.logger import switch_log_level
from devito.mpi import MPI
from devito.mpi.routines import MPIMsgEnriched

from . import _job
from ._arrays import Array
from ._checkpoint import Checkpoint
from ._devito_kernel import Kernel, loops_over_time
from ._errors import Error, NoResources, check
from ._group import world
from ._halo import Edge, Halo
from ._library import ffi, lib

__all__ = ["checkpointed"]

_MODES = "diag2", "overlap2"
_kernels: weakref.WeakKeyDictionary[Any, Kernel] = weakref.WeakKeyDictionary()  # by operator
_runs: collections.Counter[str] = collections.Counter()  # by the digest of their inputs


@contextlib.contextmanager
def checkpointed(**options: Any) -> Iterator[None]:
    """Inside this block, each operator that has a time loop goes on from its checkpoint after a failure.

    Every rank enters it. It joins the job, if the program has not. ``options`` are those of :class:`Checkpoint`, but
    for ``group`` and ``name``. An operator that could not be resumed raises ValueError before it has changed anything.
    """
    if unknown := options.keys() - (inspect.signature(Checkpoint).parameters.keys() - {"state", "group", "name"}):
        raise TypeError(f"there is no option {min(unknown)!r}; give those of halyard.Checkpoint, but for group and name")
    if not _job.is_joined():
        _job.init(resilient=True)
    earlier = devito.Operator.apply

    def apply(operator: Any, **overrides: Any) -> Any:
        if operator in _kernels or (loops_over_time(operator) and not _is_inside_a_builtin()):
            return _apply(operator, overrides, options)
        return earlier(operator, **overrides)

    devito.Operator.apply = apply
    try:
        yield
    finally:
        devito.Operator.apply = earlier


def _is_inside_a_builtin() -> bool:
    """Such as `norm`, whose operator loops over the time axis of a Function that it only reads."""
    return any(frame.f_globals.get("__name__", "").startswith("devito.builtins.") for frame, _ in traceback.walk_stack(inspect.currentframe()))


def _apply(operator: Any, overrides: dict[str, Any], options: dict[str, Any]) -> Any:
    if (mode := operator._options["mpi"]) not in _MODES and (mode or _job.size() > 1):
        raise ValueError(f"the operator {operator.name} was built with DEVITO_MPI={mode or 0}; set it to {' or '.join(_MODES)}")
    kernel = _kernels[operator] = _kernels.get(operator) or Kernel(operator)
    arguments = operator.arguments(**overrides)
    values = {each.name: arguments[each.name] for each in operator.parameters}
    arrays = {each.name: _array_of(each, values[each.name]) for each in operator.parameters if each.is_DiscreteFunction}
    ranks = _job_ranks(arguments.comm)
    state = {name: arrays[name] for name in kernel.state if name in arrays and arrays[name].size}
    checkpoint = Checkpoint(state, name=_name_of_run(operator, kernel, arrays, values), **options)
    checkpoint.add_input(os.devnull)  # the name has a digest of all that the operator reads
    halos = []
    for exchange in operator.parameters:
        if isinstance(exchange, MPIMsgEnriched):
            halo, values[exchange.name] = _halo_for(exchange, values[exchange.name], ranks)
            halos.append(halo)
    with operator._profiler.timer_on("apply", comm=arguments.comm):
        result = _run(kernel, values, checkpoint)
    operator._postprocess_errors(result, comm=arguments.comm)
    operator._postprocess_arguments(arguments, **overrides)
    for halo in halos:
        halo.close()
    # Only a local disk that has missed the last save is left to report. The launcher has warned of it, and the run is done.
    with contextlib.suppress(NoResources):
        checkpoint.close()
    with switch_log_level(comm=arguments.comm):
        return operator._emit_apply_profiling(arguments)


def _run(kernel: Kernel, values: dict[str, Any], checkpoint: Checkpoint) -> int:
    """As Checkpoint.run, but the kernel says when the loop begins."""
    status, first = ffi.new("halyard_status*"), ffi.new("uint64_t*")

    def restore() -> int:
        checkpoint._prepare_restore()
        checkpoint._loop(status, first)
        check(status[0])
        return int(first[0])

    try:
        result = kernel.run(values.values(), restore, checkpoint.step)
    except Error as error:
        if checkpoint._is_in_work:
            checkpoint._loop(ffi.new("halyard_status*", error.status), first)
        raise
    finally:
        lib.halyard_checkpoint_leave_body(checkpoint._handle)
    if checkpoint._is_in_work:
        checkpoint._loop(status, first)
        check(status[0])
    return result


def _name_of_run(operator: Any, kernel: Kernel, arrays: dict[str, Array], values: dict[str, Any]) -> str:
    """A run is known by all that it starts from, so a program that restarts may skip some, or change their order."""
    digest = hashlib.sha256(kernel.source.encode())
    knobs = {str(axis.step) for axis in operator.dimensions if axis.is_PerfKnob}
    for each in operator.parameters:
        if each.name in arrays:
            digest.update(repr(arrays[each.name].shape).encode())
            for part in _given_cells(each, values[each.name]._obj, arrays[each.name]):
                digest.update(part.data)
        elif (each.is_Symbol or np.isscalar(values[each.name])) and not each.is_PerfKnob and each.name not in knobs:
            value = values[each.name]  # which Devito also takes as an array of one element
            digest.update(repr(value if np.isscalar(value) else np.asarray(value).tolist()).encode())
    inputs = hashlib.sha256(world.allgather(np.frombuffer(digest.digest(), np.uint8)).data).hexdigest()[:24]
    _runs[inputs] += 1
    return f"{inputs}-{_runs[inputs]}"


def _given_cells(function: Any, layout: Any, array: Array) -> Iterator[Array]:
    """In contiguous pieces. Devito leaves the padding, and the halos between ranks, as it found the memory."""
    if array.size == 0:
        return iter([])

    def given(axis: int) -> slice:
        left, right = layout.hsize[2 * axis:2 * axis + 2]
        outer = _cleared_halo(function, axis) if left or right else (0, 0)
        start = layout.hofs[2 * axis]
        return slice(start + max(left - outer[0], 0), start + layout.npsize[axis] - max(right - outer[1], 0))

    return map(np.ascontiguousarray, np.atleast_2d(array[tuple(map(given, range(array.ndim)))]))


def _cleared_halo(function: Any, axis: int) -> tuple[int, int]:
    """The widths that ``data_with_halo`` can write. It falls short of the outer halo beside a subdomain or a thin block."""
    left, right = function._size_outhalo[axis]
    decomposition = function._decomposition_outhalo[axis]
    if decomposition is None or decomposition.loc_empty:
        return left, right
    written = decomposition.index_glb_to_loc(slice(None, None, 1)).stop
    return left, min(max(written - left - function._size_domain[axis], 0), right)


def _array_of(function: Any, value: Any) -> Array:
    """This rank's part, with its halo. A sparse function's is the copy that Devito has scattered, and may be empty."""
    is_empty = 0 in value._obj.size[:function.ndim]
    return np.empty(0) if is_empty else np.asarray(function._C_as_ndarray(value))


def _job_ranks(communicator: Any) -> list[int]:
    """The job's rank for each of the communicator's."""
    size = 1 if communicator == MPI.COMM_NULL else communicator.size
    if size != _job.size():
        raise ValueError(f"the operator's grid has {size} of the job's {_job.size()} ranks; to run several at once, "
                         "use halyard run --tasks")
    return list(np.argsort(world.allgather(np.array([communicator.rank if size > 1 else 0])).ravel()))


def _halo_for(exchange: Any, messages: Any, ranks: list[int]) -> tuple[Halo, Any]:
    """Returns the messages too, extended as the kernel expects. Each goes one way, and its twin comes from the other."""
    ways = [tuple(side.val for side in halo.side) for halo in exchange.halos]
    sent, received = dict(zip(ways, messages)), dict(zip(map(_opposite, ways), messages))
    ways += [way for way in received if way not in sent]

    def count(message: Any) -> int:
        return int(exchange.target.ncomp * math.prod(message.sizes[:len(ways[0])])) if message else 0

    def edge(way: tuple[int, ...]) -> Edge:
        peer = sent[way].torank if way in sent else received[way].fromrank
        return Edge(None if peer == MPI.PROC_NULL else int(ranks[peer]), count(sent.get(way)), exchange.target.c0.dtype,
                    _tag(way), _tag(_opposite(way)), count(received.get(way)))

    halo = Halo([edge(way) for way in ways])
    extended = (messages._type_ * (len(messages) + 1))(*messages)
    extended[-1].bufg = int(ffi.cast("uintptr_t", halo._handle))
    extended[-1].sizes = (ctypes.c_int * len(received))(*map(ways.index, received))
    return halo, extended


def _opposite(way: tuple[int, ...]) -> tuple[int, ...]:
    return tuple(-side for side in way)


def _tag(way: tuple[int, ...]) -> int:
    return sum((side + 1) * 3 ** axis for axis, side in enumerate(way))
