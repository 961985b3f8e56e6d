"""Numbers for places in symmetric memory that are equal at every rank, and the places that peers may no longer name.

Peers name a symmetric array by its place. A restore cannot give an entry the symmetric array that it had at the save if
the program now holds that outside the state, as its spare time level. The entry gets a private array, which is right
until a peer names the level: the place then has another role at each rank.
"""
from __future__ import annotations

import weakref
import zlib
from typing import TYPE_CHECKING, Any

import numpy as np

from ._arrays import Array
from ._errors import invalid_argument
from ._library import ffi, lib

if TYPE_CHECKING:
    from ._group import Group

NOWHERE = -1
_OFFSET_BITS, _REGION_NUMBERS = 44, 1 << 19
_USUAL_HEAP_BYTES = 8 << 30

# A place is a region's number and an offset. A replacement may leave out blocks that were freed, and earlier jobs, so
# neither may depend on those.
_regions: dict[int, range] = {}  # the addresses of the heap, and of each registration
_blocks: set[int] = set()  # the places of the package's own living allocations and registrations
_watchers: weakref.WeakSet[Turns] = weakref.WeakSet()
out_of_turn: dict[int, int] = {}  # the sizes of the arrays that peers may no longer name, by place


def begin_job() -> None:
    _regions.clear()
    _blocks.clear()
    _watchers.clear()
    out_of_turn.clear()


def add_block(first: int, *, is_in_heap: bool = False) -> None:
    _find_region(first, is_in_heap)
    _blocks.add(_place_at(first))


def remove_block(first: int, size: int) -> None:
    start = _place_at(first)
    _blocks.discard(start)
    for sizes in out_of_turn, *(watcher.parted for watcher in _watchers):
        for place in [place for place in sizes if start <= place < start + size]:
            del sizes[place]


def adopt(array: Array) -> None:
    """Gives a place to a symmetric array that code in C has made."""
    if array.size:
        _find_region(array.ctypes.data)


def place_of(array: Array) -> int:
    return _place_at(array.__array_interface__["data"][0]) if array.size else NOWHERE


def _place_at(address: int) -> int:
    return next((number << _OFFSET_BITS | address - region.start for number, region in _regions.items() if address in region),
                NOWHERE)


def _find_region(address: int, is_heap: bool = False) -> None:
    """A region's number follows from its size, and among those of one size from their order.

    The heap's size may differ between ranks, so it is always taken for the usual one.
    """
    def is_symmetric(before: int, after: int) -> bool:
        return bool(lib.halyard_is_symmetric(ffi.cast("void*", address - before), before + after) == lib.HALYARD_OK)

    if _place_at(address) != NOWHERE or not is_symmetric(0, 1):
        return
    before, after = 0, 1
    for bit in (1 << power for power in reversed(range(_OFFSET_BITS))):
        before += bit if before + bit <= address and is_symmetric(before + bit, 1) else 0
        after += bit if is_symmetric(0, after + bit) else 0
    number = zlib.crc32(str(_USUAL_HEAP_BYTES if is_heap else before + after).encode()) % _REGION_NUMBERS
    while number in _regions:
        number = (number + 1) % _REGION_NUMBERS
    _regions[number] = range(address - before, address + after)


def require_in_turn(*named: Any) -> None:
    """Raises if a put, a get or an atomic must not name these arrays at a peer."""
    for at in (place_of(array) for array in named if hasattr(array, "__array_interface__")):
        if any(place <= at < place + size for place, size in out_of_turn.items()):
            raise invalid_argument("this symmetric array took turns with one outside the checkpoint's state, so since the "
                                   "restore it is another time level at some ranks; put every symmetric level in the state")


class Turns:
    """Finds the symmetric arrays that take turns in one state, and that a restore has parted from it at some member.

    One that has only left the state, as an initial value does, may have other uses.
    """

    def __init__(self) -> None:
        self._held: set[int] = set()
        self._have_left: set[int] = set()
        self._take_turns: set[int] = set()
        self.parted: dict[int, int] = {}  # their sizes
        _watchers.add(self)

    def on_step(self, places: list[int]) -> None:
        held = set(places)
        if held != self._held:
            self._have_left |= self._held - held
            self._take_turns |= held & self._have_left
            self._held = held
            self._refuse()

    def on_private_array(self, then: int, now: int, size: int) -> None:
        """A restore gives one to an entry that was at the place ``then`` at the save."""
        self.parted |= {place: size for place in (then, now) if place != NOWHERE}
        if NOWHERE not in (then, now) and then != now:
            self._take_turns |= {then, now}

    def share(self, group: Group) -> None:
        """Follows each restore. Collective."""
        if not _blocks or group._is_mixed():
            return self._refuse()
        mine = [(place, self.parted.get(place, 0), place in self._take_turns)
                for place in {*self.parted, *self._take_turns} - {NOWHERE}]
        if most := int(group.allreduce(len(mine), "max")):
            everyones = group.allgather(np.array(mine + [(NOWHERE, 0, False)] * (most - len(mine)), np.int64)).reshape(-1, 3)
            self.parted |= dict(everyones[everyones[:, 1] > 0, :2].tolist())
            self._take_turns |= set(everyones[everyones[:, 2] > 0, 0].tolist())
            self._refuse()

    def _refuse(self) -> None:
        out_of_turn.update((place, size) for place, size in self.parted.items() if place in self._take_turns)
