"""The halo object: strips that the program packs itself."""
from __future__ import annotations

import dataclasses
from typing import Any, Sequence

import numpy as np
from numpy.typing import DTypeLike

from ._arrays import Array, Shape, bytes_for, view
from ._errors import check, result_of
from ._group import Group, world
from ._library import ffi, lib

NO_MEMBER = -1  # HALYARD_NO_MEMBER


@dataclasses.dataclass(frozen=True)
class Edge:
    """One neighbour. Its edge back has the two tags, and the two shapes, swapped.

    ``member`` is None at an open end, where nothing is sent and the inbox holds zeros. ``receive_shape`` is ``shape``
    by default.
    """

    member: int | None
    shape: Shape
    dtype: DTypeLike = float
    send_tag: int = 0
    receive_tag: int = 0
    receive_shape: Shape | None = None


class Halo:
    """An exchange of one strip along each edge at each step. Making one is collective over the group.

    Each step is: fill each :meth:`outbox`, :meth:`start`, compute, :meth:`wait`, and read each :meth:`inbox`.
    """

    def __init__(self, edges: Sequence[Edge], group: Group = world) -> None:
        self._sent = [(edge.shape, edge.dtype) for edge in edges]
        self._received = [(edge.shape if edge.receive_shape is None else edge.receive_shape, edge.dtype) for edge in edges]
        described = ffi.new("halyard_edge[]", [
            (NO_MEMBER if edge.member is None else edge.member, edge.send_tag, edge.receive_tag, bytes_for(*sent),
             bytes_for(*received)) for edge, sent, received in zip(edges, self._sent, self._received)])
        self._handle = result_of("halyard_halo", lib.halyard_halo_create_typed, group._handle, described,
                                 [_strip_type(edge.dtype) for edge in edges], len(edges))
        # An edge has only a few buffers, and making an array costs more than the C call, so each is made once.
        self._outboxes: list[dict[Any, Array]] = [{} for _ in edges]
        self._inboxes: list[dict[Any, Array]] = [{} for _ in edges]
        self._strip = ffi.new("void**")

    def close(self) -> None:
        """Destroys the object. Collective. Its strips must not be used afterwards."""
        check(lib.halyard_halo_destroy(self._handle))

    def outbox(self, edge: int) -> Array:
        """Where to write the strip that the next start sends along that edge. Ask again at each step."""
        if status := lib.halyard_halo_outbox(self._handle, edge, self._strip):
            check(status)
        if (strip := self._outboxes[edge].get(self._strip[0])) is None:
            strip = self._outboxes[edge][self._strip[0]] = view(self._strip[0], *self._sent[edge])
        return strip

    def inbox(self, edge: int) -> Array:
        """The strip that the latest wait received along that edge. It may be read until the next start."""
        if status := lib.halyard_halo_inbox(self._handle, edge, self._strip):
            check(status)
        if (strip := self._inboxes[edge].get(self._strip[0])) is None:
            strip = self._inboxes[edge][self._strip[0]] = view(self._strip[0], *self._received[edge])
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


def _strip_type(dtype: DTypeLike) -> int:
    """Strips of reals may be compressed between hosts, which changes no bit."""
    letter = np.dtype(dtype).char.lower() if np.dtype(dtype).isnative else ""
    return int({"f": lib.HALYARD_STRIP_FLOAT, "d": lib.HALYARD_STRIP_DOUBLE}.get(letter, lib.HALYARD_STRIP_BYTES))
