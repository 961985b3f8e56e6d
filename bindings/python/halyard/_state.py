"""A checkpoint's state. Each name is fixed to one array, which the library saves and restores where it lies."""
from __future__ import annotations

import numbers
from typing import Any, Iterator, Mapping, Union

import numpy as np

from ._arrays import Array, address_of, checked, layout_of
from ._grid import Field, open_fields
from ._group import Group
from ._levels import Levels

Entries = Mapping[str, Union[Array, Levels]]

_ma: Any = np.ma  # which has no type hints


class State:
    def __init__(self, entries: Entries, group: Group) -> None:
        self._entries, self._fixed, self._group = entries, dict(entries), group
        self._arrays = [(name, _saveable(name, array)) for name, array in named_arrays(self._fixed)]
        self._layouts = [layout_of(array) for _, array in self._arrays]
        # NumPy replaces an array's mask as it pleases, so the library is given a copy.
        self._masks = [(name, array, _ma.getmaskarray(array).copy("C"))
                       for name, array in self._arrays if isinstance(array, np.ma.MaskedArray)]
        self.has_masks = bool(self._masks)
        self._first_bindings: dict[Field, int | None] = {}  # with None, a field has nothing to do with this state
        self._mistake: str | None = None

    def parts(self) -> Iterator[tuple[str, Array]]:
        """The memory to add. A file is accepted only for the same names and sizes, so the names hold the types."""
        for name, array in self._arrays:
            yield _part_name(name, array), array
        for name, _, mask in self._masks:
            yield f"the mask of {name}", mask

    def mask_of(self, part_name: str) -> tuple[str, Array] | None:
        """If that part is a masked array: the name of its mask's part, which is in C order, and the array."""
        return next(((f"the mask of {name}", array) for name, array, _ in self._masks if _part_name(name, array) == part_name), None)

    def part_names(self, name: str) -> list[str]:
        if name not in self._fixed:
            raise ValueError(f"the state has no entry {name!r}, only {list(self._fixed)}")
        return [_part_name(*each) for each in named_arrays({name: self._fixed[name]})]

    def arrays_of(self, name: str) -> list[Array]:
        self.part_names(name)
        return [array for _, array in named_arrays({name: self._fixed[name]})]

    def fields_in(self, array: Array) -> list[Field]:
        """The fields whose arrays make up all of this one, in turn, or else none."""
        levels = {address: field for field in open_fields() for address in field._levels
                  if field._grid.group is self._group and _is_dense(field._array) and field._array.dtype == array.dtype}
        fields, address = [], address_of(array)
        while address in levels and address < address_of(array) + array.nbytes:
            fields.append(levels[address])
            address += fields[-1]._array.nbytes
        return fields if address == address_of(array) + array.nbytes else []

    def prepare(self) -> None:
        """Comes before each call that may save or restore."""
        self._mistake = self._mistake or self._find_mistake()
        if self._mistake:
            raise ValueError(self._mistake)
        for _, array, mask in self._masks:
            mask[...] = _ma.getmaskarray(array)
        self._end_later_bindings()

    def finish_restore(self) -> None:
        for _, array, mask in self._masks:  # in place, since the program's views share it
            if _ma.getmask(array) is _ma.nomask or array.mask.flags.writeable:
                _set_mask(array, mask)
        for _, array, mask in self._masks:  # entries that began with one mask may have parted since
            if not np.array_equal(array.mask, mask):
                _set_mask(_ma.MaskedArray.unshare_mask(array), mask)
        self._end_later_bindings()

    def _find_mistake(self) -> str | None:
        if self._entries.keys() != self._fixed.keys():
            return (f"the state had the entries {list(self._fixed)}, and now has {list(self._entries)}; give it all its "
                    "entries before making the Checkpoint")
        for name, entry in self._fixed.items():
            if self._entries[name] is not entry:
                return (f"the state's {name!r} has been rebound, but a name is fixed to one array; write into it, as in "
                        f"{name}[...] = values, and keep arrays that take turns in a halyard.Levels, indexed by the step")
        for (name, array), layout in zip(self._arrays, self._layouts):
            if layout_of(array) != layout:
                return f"the state's {name!r} has changed its shape or dtype; change those of a view of it"
        return None

    def _holds(self, field: Field) -> bool:
        return any(np.may_share_memory(field._array, array) for _, array in self._arrays)

    def _end_later_bindings(self) -> None:
        """A program that restarts from here has only the bindings of its set-up, so it may rely on no other."""
        self._first_bindings = {field: self._first_binding(field) for field in open_fields()}
        for field, address in self._first_bindings.items():
            if field._is_bound and address is not None and address_of(field._array) != address:
                field._is_bound = False

    def _first_binding(self, field: Field) -> int | None:
        if field in self._first_bindings:
            return self._first_bindings[field]
        return address_of(field._array) if field._grid.group is self._group or self._holds(field) else None


def _is_dense(array: Array) -> bool:
    return bool(array.transpose(np.argsort(array.strides)).flags.f_contiguous)


def _part_name(name: str, array: Array) -> str:
    return f"{name}: {array.dtype}{list(array.shape)}{'' if array.flags.c_contiguous else ' F'}"


def named_arrays(entries: Entries) -> Iterator[tuple[str, Array]]:
    for name, entry in entries.items():
        if isinstance(entry, Levels):
            yield from ((f"{name}[{index}]", level) for index, level in enumerate(entry))
        else:
            yield name, entry


def _saveable(name: str, entry: object) -> Array:
    if isinstance(entry, numbers.Number):
        raise TypeError(f"the state's {name!r} is a number, which cannot be restored in place; keep it in an array of one element")
    array = checked(entry, f"the state's {name!r}", writable=True)
    if not array.flags.forc:
        raise ValueError(f"the state's {name!r} must be contiguous; give the whole array, with its ghost cells")
    return array


def _set_mask(array: Any, mask: Array) -> None:
    """Writes into the mask that the array has, if any. A hard one cannot be cleared by assignment."""
    is_hard = array.hardmask
    array.soften_mask().mask = mask
    if is_hard:
        array.harden_mask()
