"""The halo object: strips that the program packs itself."""
from __future__ import annotations

import dataclasses
from typing import Any, Sequence

import numpy as np
from numpy.typing import DTypeLike

from ._arrays import Array, Shape, as_shape, bytes_for, checked, signature, view
from ._errors import CollectiveArguments, Mismatch, check, result_of
from ._group import Group, world
from ._library import ffi, lib, private

NO_MEMBER = -1  # HALYARD_NO_MEMBER


@dataclasses.dataclass(frozen=True)
class Edge:
    """One neighbour. Its edge back has the two tags, and the two shapes, swapped, and the same dtype.

    ``member`` is None at an open end, where nothing is sent and the inbox holds zeros. ``receive_shape`` is ``shape``
    by default. ``bits``, from 2 to 15, rounds strips of floats to so many bits of their largest value; both ends give the same.
    """

    member: int | None
    shape: Shape
    dtype: DTypeLike = float
    send_tag: int = 0
    receive_tag: int = 0
    receive_shape: Shape | None = None
    bits: int = 0


class Halo:
    """An exchange of one strip along each edge at each step. Making one is collective over the group.

    Each step is: :meth:`pack` each strip, :meth:`start`, compute, :meth:`wait`, and :meth:`unpack` each strip. A program
    may instead fill each :meth:`outbox` and read each :meth:`inbox`, which costs more copies.
    """

    def __init__(self, edges: Sequence[Edge], group: Group = world) -> None:
        with CollectiveArguments(lib.halyard_halo_create, group._handle, ffi.NULL, 0, ffi.NULL):
            self._sent = [(as_shape(edge.shape), np.dtype(edge.dtype)) for edge in edges]
            self._received = [(as_shape(edge.shape if edge.receive_shape is None else edge.receive_shape), np.dtype(edge.dtype))
                              for edge in edges]
            self._has_neighbour = [edge.member not in (None, NO_MEMBER) for edge in edges]
            mixed = [group._is_foreign(group.member) or group._is_foreign(edge.member) for edge in edges]
            described = ffi.new("halyard_edge[]", [
                (NO_MEMBER if edge.member is None else edge.member, _tag(is_mixed, edge.send_tag, *sent),
                 _tag(is_mixed, edge.receive_tag, *received), bytes_for(*sent), bytes_for(*received))
                for edge, is_mixed, sent, received in zip(edges, mixed, self._sent, self._received)])
            bits = ffi.new("int[]", [edge.bits for edge in edges])
        try:
            self._handle = result_of("halyard_halo", lib.halyard_halo_create_rounded, group._handle, described,
                                     [_strip_type(edge.dtype) for edge in edges], bits, len(edges))
        except Mismatch as error:
            error.args = (f"{error} (in Python a tag also stands for the strip's dtype and shape, which must agree too)",)
            raise
        # Making an array costs more than the C call, so each is made once.
        self._outboxes: dict[int, Array] = {}
        self._inboxes: dict[int, Array] = {}
        self._buffers: dict[tuple[int, bool, Any], Array] = {}  # the program never sees these
        self._strip = ffi.new("void**")

    def close(self) -> None:
        """Destroys the object. Collective. Its strips must not be used afterwards."""
        check(lib.halyard_halo_destroy(self._handle))

    def pack(self, edge: int, array: Array) -> None:
        """Copies an array of the edge's shape and dtype, with any strides, to the strip that the next start sends."""
        if 0 <= edge < len(self._sent):
            _require_like(array, self._sent[edge])
        if status := private.halyard_private_halo_outbox(self._handle, edge, self._strip):  # which gives up the last strip
            check(status)
        self._buffer(edge, True)[...] = array

    def unpack(self, edge: int, array: Array) -> None:
        """Copies the strip that the latest wait received to such an array. At an open end the array stays as it is."""
        if status := private.halyard_private_halo_inbox(self._handle, edge, self._strip):
            check(status)
        _require_like(array, self._received[edge])
        if self._has_neighbour[edge]:
            np.asarray(array)[...] = self._buffer(edge, False)

    def _buffer(self, edge: int, is_sent: bool) -> Array:
        key = edge, is_sent, self._strip[0]
        if (strip := self._buffers.get(key)) is None:
            strip = self._buffers[key] = view(self._strip[0], *(self._sent if is_sent else self._received)[edge])
        return strip

    def outbox(self, edge: int) -> Array:
        """Where to write the strip that the next start sends along that edge. It is the same array at every step."""
        if status := lib.halyard_halo_outbox(self._handle, edge, self._strip):
            check(status)
        if (strip := self._outboxes.get(edge)) is None:
            strip = self._outboxes[edge] = view(self._strip[0], *self._sent[edge])
        return strip

    def inbox(self, edge: int) -> Array:
        """The strip that the latest wait received along that edge. It may be read until the next start."""
        if status := lib.halyard_halo_inbox(self._handle, edge, self._strip):
            check(status)
        if (strip := self._inboxes.get(edge)) is None:
            strip = self._inboxes[edge] = view(self._strip[0], *self._received[edge])
            strip.flags.writeable = False
        return strip

    def start(self) -> None:
        """Sends the outboxes."""
        check(lib.halyard_halo_start(self._handle))

    def wait(self) -> None:
        """Returns when every neighbour's strip of this step has arrived."""
        check(lib.halyard_halo_wait(self._handle))

    def test(self) -> bool:
        """Completes the step and returns True if every strip has arrived. It does not wait."""
        return bool(result_of("int", lib.halyard_halo_test, self._handle))


def _require_like(array: Array, strip: tuple[tuple[int, ...], np.dtype[Any]]) -> None:
    if not isinstance(array, np.ndarray) or (array.shape, array.dtype) != strip:
        checked(array, "the strip")
        raise ValueError(f"the edge's strip has the shape {strip[0]} and the dtype {strip[1]}, "
                         f"but the array has {array.shape} and {array.dtype}; nothing is broadcast or converted")


def _tag(is_mixed: bool, tag: int, shape: Shape, dtype: DTypeLike) -> int:
    """The library matches edges by their tags and sizes, and knows of two types. What else must agree goes into the tag."""
    is_plain = len(as_shape(shape)) <= 1 and np.dtype(dtype) in (np.float32, np.float64, np.uint8)
    return tag if is_mixed or is_plain or bytes_for(shape, dtype) == 0 else tag ^ signature(dtype, as_shape(shape))


def _strip_type(dtype: DTypeLike) -> int:
    """Strips of reals may be compressed between hosts, which changes no bit."""
    letter = np.dtype(dtype).char.lower() if np.dtype(dtype).isnative else ""
    return int({"f": lib.HALYARD_STRIP_FLOAT, "d": lib.HALYARD_STRIP_DOUBLE}.get(letter, lib.HALYARD_STRIP_BYTES))
