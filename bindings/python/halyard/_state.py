"""A checkpoint's state: the arrays that a mapping holds, which the program may swap, replace or alias at any time.

A restore must not write into an array that has another use, such as the input from which an entry started. It must
also keep the arrays of a program that works in place, which may be symmetric. So the library restores into new arrays,
with a table that says what the entries were at the save. An entry whose array has only changed places with others, then
and now, gets the values copied back. Peers name a symmetric array by its place, so an entry also gets back the very
symmetric array that it had at the save, if the state still holds that. Any other entry is given its new array. A field
that was bound to an entry at the save is bound to it again.

Private arrays that have swapped stay with their present entries, since the program may swap other variables in step with
them. But if the program itself puts levels back where they were at the save, before its next step, their values go with
the entries. So they do if it only reorders them, and then repeats the call that saw the restored state.
"""
from __future__ import annotations

import numbers
import zlib
from collections import Counter
from typing import Any, Iterator, MutableMapping, NamedTuple, cast

import numpy as np

from . import _places
from ._arrays import Array, checked
from ._errors import mismatch
from ._grid import Field
from ._group import Group
from ._library import ffi
from ._mistakes import EntryOutOfTurn, FieldOutOfTurn, LeftOutLevel
from ._places import NOWHERE, place_of

_NONE = -1
# The mark of an entry that is in a cycle. An earlier format had only the first bit.
_IN_CYCLE, _AT_A_SAVE, _AT_A_STEP, _AT_THE_START, _HOME_SHIFT = 1, 2, 4, 8, 4
_KEY_SHIFT = 31  # a key is a digest, above a position
_FIELD_ROWS = 256  # the table's room for fields, which must not depend on the grids that earlier work has left open
_ma: Any = np.ma  # which has no type hints


class _Restored(NamedTuple):
    """The private levels that could change places, as a restore left them."""

    step: int
    occasions: int  # the calls that saw this state
    levels: dict[str, Array]
    digests: list[int]
    fields: list[tuple[Field, int, str, int]]  # with their counts of binds, entries and offsets


class State:
    def __init__(self, entries: MutableMapping[str, Array]) -> None:
        self._entries = entries
        self._layouts = {key: _layout(key, array) for key, array in entries.items()}
        self._classes = {key: type(array) for key, array in entries.items()}
        self._followed: list[Array] = []  # the entries, as they were at the latest `follow`
        self._originals: dict[tuple[int, int], list[tuple[int, Array]]] = {}  # by their memory, until they leave the state
        self._step: int | None = None
        self._began_unswapped = False  # nothing swapped the entries before step 0
        self._out_of_turn = FieldOutOfTurn()
        self._entry_out_of_turn = EntryOutOfTurn(entries)
        # From a restore until the next step, for each level that it left in another array than at the save: that one's first
        # entry, the present one, and a copy of what was restored. And the fields that it bound to such a level, with their offsets.
        self._displaced: dict[str, tuple[int, Array, Array]] = {}
        self._is_back_at_the_start = False
        self._displaced_fields: list[tuple[Field, int, str, int]] = []
        self._restored_save: tuple[int, list[int]] | None = None  # if `save` made theirs: its step, and their digests
        self._restored: _Restored | None = None  # until the next step or save
        self._sources_at_step_0: dict[str, str] = {}  # whose initial array each level had then, if none had been written
        self._digests_at_step_0: dict[str, tuple[int, int]] = {}  # of the levels, if it found them unswapped
        self._first_places: list[int] = []  # of the originals
        self._latest_step: tuple[int, list[tuple[int, int]]] | None = None  # and the entries' memory at it
        self.turns = _places.Turns()
        self._pointed_at: list[Array] = []
        self._fields: list[Field] = []
        self._keys: list[tuple[int, int, int]] = []  # by which the table names them
        self._older_keys: list[tuple[int, int, int]] = []  # as in an earlier format, which ignored the fields' groups
        self._levels: dict[Field, LeftOutLevel] = {}
        self._bindings: list[int] = []  # how often each field had been bound at the latest `follow`
        self._require_distinct(self._present())

    def names(self) -> list[str]:
        """Of the entries and their masks, with their types. They never change."""
        names = [f"{key}: {dtype}{list(shape)}{'' if order == 'C' else ' F'}"
                 for key, (shape, order, dtype, _) in self._layouts.items()]
        return names + [f"the mask of {key}" for key, (*_, is_masked) in self._layouts.items() if is_masked]

    def begin(self, fields: list[Field], group: Group) -> Iterator[tuple[str, Any, int]]:
        """Takes the present arrays for the originals. Yields each part's name, the address of its pointer, and its size."""
        arrays = self._present()
        self._originals = {}
        for index, array in enumerate(arrays):
            self._originals.setdefault(_memory(array), []).append((index, array))
            _places.adopt(array)
        self._first_places = [place_of(array) for array in arrays]
        self._fields, self._levels = fields, {field: LeftOutLevel() for field in fields}
        for field in fields:
            field._observers.append(self._on_exchange)
        # An entry's row: what `_cycle_marks` gives, its block and offset, and its place in symmetric memory.
        # A row for each field that is bound to an entry: its first key, its third key with the entry, its offset there, and
        # its second key.
        spans = [_memory(array) for array in arrays]
        self._keys, self._older_keys = _keys_of(fields, spans, group), _keys_of(fields, spans, None)
        bound = len(self._bound_fields(spans))
        self._table = np.zeros((len(arrays) + _FIELD_ROWS * (1 + 2 * bound // _FIELD_ROWS), 4), np.int64)
        names = self.names()
        self._pointers = ffi.new("void*[]", len(names) + 1)
        self.follow()
        for index, (name, part) in enumerate(zip([*names, "the entries' and fields' places"], self._pointed_at)):
            yield name, self._pointers + index, part.nbytes

    def follow(self, occasion: int = 0) -> None:
        """Points the library at the arrays that the state holds now, for a save."""
        arrays, bindings = self._present(), [field._binds for field in self._fields]
        has_changed = not self._pointed_at or not _same(arrays, self._followed)
        if has_changed:
            self._require_distinct(arrays)
            self._followed, self._spans = arrays, [_memory(array) for array in arrays]
            self._originals = {span: self._originals[span] for span in self._spans if span in self._originals}
            self._marks = self._cycle_marks()
            self._table[:len(arrays), 3] = [place_of(array) for array in arrays]
            self._table[:len(arrays), 1:3] = np.reshape(_overlaps(self._spans), (-1, 2))
        self._table[:len(arrays), 0] = [mark and mark | occasion for mark in self._marks]
        if has_changed or bindings != self._bindings:
            bound, rows = self._bound_fields(self._spans), self._table[len(arrays):]
            if len(bound) > len(rows):
                raise ValueError("too many fields have been bound to the state since the checkpoint's first use; bind them before it")
            rows[:, 1] = _NONE
            rows[:len(bound)] = np.array(bound, np.int64).reshape(-1, 4)
            self._bindings = bindings
        masks = [np.ascontiguousarray(_ma.getmaskarray(array)) for array in arrays if isinstance(array, np.ma.MaskedArray)]
        if has_changed or masks:
            self._point_at([*arrays, *masks, self._table])

    def _bound_fields(self, spans: list[tuple[int, int]]) -> list[tuple[int, int, int, int]]:
        places = (_place(field._array, spans) for field in self._fields)
        return [(first, third | entry, offset, second)
                for (first, second, third), (entry, offset) in zip(self._keys, places) if entry != _NONE]

    def _cycle_marks(self) -> list[int]:
        """0 for an entry that is in no cycle. Any other's mark says which entry its array began in."""
        homes, in_cycles = self._homes(self._spans), self._in_cycles(self._spans)
        return [_IN_CYCLE | home << _HOME_SHIFT if is_in_cycle else 0 for home, is_in_cycle in zip(homes, in_cycles)]

    def _digests_of_displaced(self) -> list[int]:
        return [_digest(array) for _, array, _ in self._displaced.values()]

    def _follow_displaced_levels(self, step: int) -> None:
        has_gone_on = self._restored_save and self._restored_save != (step, self._digests_of_displaced())
        if not self._displaced or has_gone_on:
            self._displaced, self._displaced_fields = {}, []
            return
        displaced, fields, self._displaced, self._displaced_fields = self._displaced, self._displaced_fields, {}, []
        present: list[Any] = [self._entries.get(key) for key in displaced]
        if not all(_fits(array, self._layouts[key]) for key, array in zip(displaced, present)):
            return
        if not all(home in dict(self._originals.get(_memory(array), [])) for (home, *_), array in zip(displaced.values(), present)):
            return
        if sorted(map(_memory, present)) != sorted(_memory(array) for _, array, _ in displaced.values()):
            return
        self._move_levels(self._values_to_move(displaced), fields)

    def _values_to_move(self, displaced: dict[str, tuple[int, Array, Array]]) -> dict[str, Array]:
        """Each is what the entry's former array holds, unless the program has filled the entries again since it put them back."""
        restored_to = {_memory(former): copy for _, former, copy in displaced.values()}
        meant_for = {_memory(self._entries[key]): copy for key, (*_, copy) in displaced.items()}
        values = {}
        for key, (_, former, copy) in displaced.items():
            if self._is_back_at_the_start:  # which came before the fill
                present = self._entries[key]
                choices = former, present, _with_changes(copy, restored_to[_memory(present)], present)
                values[key] = next((each for each in choices if _whole_digest(each) == self._digests_at_step_0.get(key)), former)
            else:  # a fill has given the former array the saved values of its new entry
                values[key] = _with_changes(copy, meant_for[_memory(former)], former)
        return values

    def _follow_reordered_levels(self, step: int, occasion: int) -> None:
        """A call that is repeated must see the state that it saw the first time, whichever arrays the entries have now."""
        restored, self._restored = self._restored, None
        if not restored or restored.step != step:
            return
        levels, is_start = restored.levels, restored.occasions == _AT_THE_START and occasion == _AT_A_STEP
        present: list[Any] = [self._entries.get(key) for key in levels]
        if not (is_start or restored.occasions & occasion) or not all(map(_fits, present, (self._layouts[key] for key in levels))):
            return
        owners = {_memory(array): key for key, array in levels.items()}
        if sorted(map(_memory, present)) != sorted(owners):
            return
        now = {key: owners[_memory(array)] for key, array in zip(levels, present)}
        is_first_time = is_start and self._step is None
        then = self._sources_at_step_0 if is_start and not is_first_time else {key: key for key in levels}
        if now == then or now.keys() != then.keys() or list(map(_digest, levels.values())) != restored.digests:
            return
        if is_first_time:
            self._sources_at_step_0 = now
        elif all(self._layouts[key] == self._layouts[source] for key, source in [*now.items(), *then.items()]):
            moves = {source: key for key, source in then.items() if source != now[key]}
            self._move_levels({key: levels[source] for source, key in moves.items()},
                              [(field, binds, moves[key], offset) for field, binds, key, offset in restored.fields if key in moves])
            self._displaced = {}  # but a field that is still on another array than before the restore is watched
            self._displaced_fields = [row for row in self._displaced_fields if row[0]._has_moved()]

    def _move_levels(self, sources: dict[str, Array], fields: list[tuple[Field, int, str, int]]) -> None:
        for array, value in [(self._entries[key], source.copy()) for key, source in sources.items()]:
            np.asarray(array)[...] = np.asarray(value)
            if isinstance(array, np.ma.MaskedArray):
                _set_mask(array, _ma.getmaskarray(value))
        for field, binds, key, offset in fields:
            if field._binds == binds:
                field._move(self._entries[key], offset)

    def begin_save(self, step: int) -> None:
        self._entry_out_of_turn.on_call(step, is_save=True)
        self._follow_reordered_levels(step, _AT_A_SAVE)
        if self._restored_save:
            self._follow_displaced_levels(step)
        is_as_at_its_step = self._latest_step == (step, list(map(_memory, self._present())))
        self.follow(_AT_A_SAVE | _AT_A_STEP if is_as_at_its_step else _AT_A_SAVE)

    def begin_step(self, step: int) -> None:
        self._entry_out_of_turn.on_call(step)
        self._follow_reordered_levels(step, _AT_A_STEP)
        if self._restored_save:  # a swap since then may be part of the work
            self._displaced, self._displaced_fields = {}, []
        moved = {field: field._array for field, binds, _, _ in self._displaced_fields if field._binds == binds}
        self._out_of_turn.on_step(step, moved)
        self._follow_displaced_levels(step)
        self.follow(_AT_A_STEP)
        if self._step is None:
            self._began_unswapped = step == 0 and self._homes(self._spans) == list(range(len(self._spans)))
            if self._began_unswapped:
                layouts = Counter(self._layouts.values())
                self._digests_at_step_0 = {key: _whole_digest(self._entries[key])
                                           for key, layout in self._layouts.items() if layouts[layout] > 1}
        self._step, self._latest_step = step, (step, self._spans)
        self.turns.on_step(self._table[:len(self._layouts), 3].tolist())
        for field, level in self._levels.items():
            level.on_step(field, step)

    def end_work(self) -> None:
        self._entry_out_of_turn.on_call(None)

    def close(self) -> None:
        self._restored = None
        while self._levels:
            self._levels.popitem()[0]._observers.remove(self._on_exchange)

    def _on_exchange(self, field: Field) -> None:
        self._entry_out_of_turn.on_exchange(field)
        if self._pointed_at and self._followed:  # a step has begun
            self._out_of_turn.on_exchange(field)
            is_in_state = any(field._array is entry for entry in self._followed) or _place(field._array, self._spans)[0] != _NONE
            self._levels[field].on_exchange(field, is_in_state, self._followed)

    def prepare_restore(self, *, as_copies: bool) -> None:
        """Points the library at new arrays. With ``as_copies`` they hold the state, for the library to read first."""
        self._displaced, self._displaced_fields = {}, []
        self._restored = self._latest_step = None
        self._out_of_turn.on_restore()
        self._entry_out_of_turn.stop()
        if as_copies:
            self.follow(_AT_THE_START)
            parts = [np.array(part, order="K") for part in self._pointed_at]
        else:
            parts = [np.empty(shape, dtype, order) for shape, order, dtype, _ in self._layouts.values()]
            parts += [_ma.make_mask_none(shape, dtype) for shape, _, dtype, is_masked in self._layouts.values() if is_masked]
            parts.append(np.empty_like(self._table))
        self._point_at(parts)
        self._followed = []
        for field, level in self._levels.items():
            level.on_restore(field)

    def copy_symmetric_arrays_again(self) -> None:
        """Runs just before the library reads the initial state, since a peer may have put into them meanwhile."""
        for array, copy in zip(self._present(), self._pointed_at):
            if place_of(array) != NOWHERE:
                copy[...] = np.asarray(array)

    def restore_symmetric_arrays(self) -> None:
        """Runs inside the library's restore, since a peer may put into them as soon as that has ended."""
        for array, place, is_kept, value in zip(*self._plan_restore(), self._pointed_at):
            if is_kept and place != NOWHERE:
                np.asarray(array)[...] = value

    def _plan_restore(self) -> tuple[list[Any], list[int], list[bool]]:
        """For each entry: an array that the state holds now, its place, and whether the entry is restored into it."""
        count, table = len(self._layouts), self._pointed_at[-1]
        # A step may have been interrupted anywhere, so the entries can be anything, or missing.
        present: list[Any] = [self._entries.get(key) for key in self._layouts]
        spans = [_memory(array) if _fits(array, layout) else (0, _NONE) for array, layout in zip(present, self._layouts.values())]
        places = [NOWHERE if size == _NONE else place_of(array) for array, (_, size) in zip(present, spans)]
        wanted = self._wanted_places(table[:count])
        for index, (place, layout) in enumerate(zip(wanted, self._layouts.values())):
            # A view may begin at the same place as its array.
            others = (other for other, at in enumerate(places) if at == place != wanted[other] and _fits(present[other], layout))
            if place not in (NOWHERE, places[index]) and (other := next(others, None)) is not None:
                for each in present, spans, places:
                    each[index], each[other] = each[other], each[index]
        self._put_back_inside_later_entries(table[:count, 1:3].tolist(), present, spans, places)
        marks = table[:count, 0].tolist()
        in_place = [bool(now and mark and marks[home]) for now, mark, home in zip(self._in_cycles(spans), marks, self._homes(spans))]
        for index, (first, size) in enumerate(spans):  # a new array could not stand in for a symmetric one
            is_alone = sum(start < first + size and first < start + length for start, length in spans) == 1
            in_place[index] |= is_alone and wanted[index] == places[index] != NOWHERE
        blocks = [int(block) for block in table[:count, 1]]
        in_place = [all(kept for kept, other in zip(in_place, blocks) if other == block) for block in blocks]
        return present, places, in_place

    def _put_back_inside_later_entries(self, then: list[list[int]], present: list[Any], spans: list[tuple[int, int]],
                                       places: list[int]) -> None:
        """An entry is written over the earlier ones that lie in it, so they must be where they were in it at the save."""
        for index, layout in enumerate(self._layouts.values()):
            block, offset = then[index]
            overlapping = [other for other, (its_block, _) in enumerate(then) if its_block == block]
            if not any(other > index and spans[other][1] > spans[index][1] for other in overlapping):
                continue
            now = _overlaps(spans)
            others = (other for other in overlapping if now[other] == (now[index][0], offset) and then[other][1] != offset
                      and _fits(present[other], layout))
            if now[index][1] != offset and (other := next(others, None)) is not None:
                for each in present, spans, places:
                    each[index], each[other] = each[other], each[index]

    def _wanted_places(self, rows: Array) -> list[int]:
        """The entries' places at the save. If this job has put like levels elsewhere, each goes by the entry that it began in."""
        saved = [(layout, place, self._first_places[mark >> _HOME_SHIFT] if mark and place != NOWHERE else NOWHERE)
                 for layout, (mark, _, _, place) in zip(self._layouts.values(), rows.tolist())]
        moved = {layout for layout, place, first in saved if first != NOWHERE and place not in self._first_places}
        return [first if layout in moved and first != NOWHERE else place for layout, place, first in saved]

    def finish_restore(self, step: int) -> None:
        """Gives the program the rest of what the library has restored."""
        count, (*parts, table) = len(self._layouts), self._pointed_at
        values, masks = parts[:count], iter(parts[count:])
        present, places, in_place = self._plan_restore()
        wanted = self._wanted_places(table[:count])
        _rejoin(values, table[:count, 1:3].tolist())
        for then, now, value, is_kept in zip(wanted, places, values, in_place):
            if not is_kept:
                self.turns.on_private_array(then, now, value.nbytes)

        for index, (key, (*_, is_masked)) in enumerate(self._layouts.items()):
            if in_place[index]:
                array = present[index]
                if places[index] == NOWHERE:
                    np.asarray(array)[...] = values[index]
            elif is_masked:
                old = present[index] if _fits(present[index], self._layouts[key]) else _ma.array(values[index])
                array = _ma.MaskedArray(values[index], fill_value=old.fill_value, hard_mask=old.hardmask)
            else:
                old = present[index] if _fits(present[index], self._layouts[key]) else None
                array = _as_class(values[index], self._classes[key], old)
            if is_masked:
                _set_mask(array, next(masks))
            if self._entries.get(key) is not array:  # the mapping may be read-only
                self._entries[key] = array
        for key in self._entries.keys() - self._layouts.keys():
            del self._entries[key]
        are_kept = [kept and at == NOWHERE for kept, at in zip(in_place, places)]
        restored = self._note_levels(step, table[:count, 0].tolist(), are_kept, values)
        for first, third_and_entry, offset, second in table[count:][table[count:, 1] != _NONE].tolist():
            index = third_and_entry % (1 << _KEY_SHIFT)
            key = list(self._layouts)[index]
            is_known = any(keys[0] == first or keys[1] == second for keys in self._keys)
            is_older = not is_known and any(keys[1] == second for keys in self._older_keys)
            named = list(zip(self._fields, self._older_keys if is_older else self._keys))
            found = [field for field, keys in named if keys[1] == second] or [field for field, keys in named if keys[0] == first]
            from_its_line = [field for field, keys in named if keys[2] == third_and_entry - index]
            if len(found) != 1 or from_its_line not in ([], found):
                raise mismatch(f"at the save, {key!r} was the array of a field that this process cannot identify; make the same "
                               "grids in every process, and close each when its work ends")
            found[0]._move(self._entries[key], offset)
            restored.fields.append((found[0], found[0]._binds, key, offset))
            if key in self._displaced:
                self._displaced_fields.append(restored.fields[-1])
        self._restored = restored
        if self._restored_save:
            self._entry_out_of_turn.on_restore(step, {field: field._array for field, *_ in self._displaced_fields})
        self.release()

    def _note_levels(self, step: int, marks: list[int], are_kept: list[bool], values: list[Array]) -> _Restored:
        """``are_kept`` says which entries have been restored into private arrays of the program's."""
        spans = [_memory(array) for array in self._present()]
        blocks, layouts = [block for block, _ in _overlaps(spans)], Counter(self._layouts.values())
        levels, occasions, sharers = {}, 0, Counter(blocks)
        for key, mark, home, block, is_kept, value in zip(self._layouts, marks, self._homes(spans), blocks, are_kept, values):
            occasions |= mark & (_AT_A_STEP | _AT_A_SAVE | _AT_THE_START)
            may_be_put_back = mark & (_AT_A_STEP | _AT_A_SAVE) or (mark & _AT_THE_START and self._began_unswapped)
            if is_kept and may_be_put_back and mark >> _HOME_SHIFT != home:
                self._displaced[key] = mark >> _HOME_SHIFT, self._entries[key], value
            if is_kept and sharers[block] == 1 and layouts[self._layouts[key]] > 1 and self._entries[key].size:
                levels[key] = self._entries[key]
        self._is_back_at_the_start = occasions == _AT_THE_START
        # After such a save, a swap before the next step may be part of the work.
        self._restored_save = (step, self._digests_of_displaced()) if occasions & _AT_A_SAVE else None
        return _Restored(step, occasions, levels, list(map(_digest, levels.values())), [])

    def release(self) -> None:
        """Lets go of what the library was pointed at. It reads the pointers only after the next ``follow`` or restore."""
        self._pointed_at = []

    def _present(self) -> list[Array]:
        if self._entries.keys() != self._layouts.keys():
            raise ValueError(f"the state had the entries {list(self._layouts)}, and now has {list(self._entries)}")
        arrays = [self._entries[key] for key in self._layouts]
        for (key, layout), array in zip(self._layouts.items(), arrays):
            if not _fits(array, layout) and _layout(key, array) != layout:
                raise ValueError(f"the state's {key!r} has changed its shape, order or dtype, or has gained or lost its mask")
        return arrays

    @staticmethod
    def _require_distinct(arrays: list[Array]) -> None:
        if len(set(map(id, arrays))) < len(arrays):
            raise ValueError("two of the state's entries are the same array, so a restore could not give both back")

    def _homes(self, spans: list[tuple[int, int]]) -> list[int]:
        """For each entry, the one that its memory began in. Several views of the same bytes are taken in their order."""
        homes, earlier = [], Counter[object]()
        for index, span in enumerate(spans):
            firsts = [first for first, _ in self._originals.get(span, [])] or [_NONE]
            homes.append(index if index in firsts else firsts[min(earlier[span], len(firsts) - 1)])
            earlier[span] += 1
        return homes

    def _in_cycles(self, spans: list[tuple[int, int]]) -> list[bool]:
        """For each entry, whether it is one of a set that holds just its own original arrays, in any order."""
        homes = self._homes(spans)
        found = []
        for first, at in enumerate(homes):
            for _ in homes:
                if at in (first, _NONE):
                    break
                at = homes[at]
            found.append(at == first)
        return found

    def _point_at(self, parts: list[Array]) -> None:
        self._pointed_at = parts
        for index, part in enumerate(parts):
            self._pointers[index] = ffi.cast("void*", _memory(part)[0])


def _layout(key: str, array: Any) -> tuple[tuple[int, ...], Any, np.dtype[Any], bool]:
    if isinstance(array, numbers.Number):
        raise TypeError(f"the state's {key!r} is a number, which cannot be restored in place; keep it in an array of one element")
    if not checked(array, f"the state's {key!r}", writable=True).flags.forc:
        raise ValueError(f"the state's {key!r} must be contiguous; give the whole array, with its ghost cells")
    return array.shape, "C" if array.flags.c_contiguous else "F", array.dtype, isinstance(array, np.ma.MaskedArray)


def _keys_of(fields: list[Field], spans: list[tuple[int, int]], group: Group | None) -> list[tuple[int, int, int]]:
    """Three keys for each field, by which another process can find it. That one may have skipped work that has ended.

    The first holds for a process that has as many like fields in the state, or outside it. The second, which prevails,
    holds for one whose whole list of fields is alike. The third holds for one in which the same lines of code have made
    as many like fields. It binds nothing, but a restore fails if it names another field than the others do.
    """
    def digest(value: object) -> int:
        return zlib.crc32(str(value).encode()) << _KEY_SHIFT

    kinds = [f"{[*map(int, field._grid.shape)]} {field._index} {field._layout[0]} {field._layout[2]}" for field in fields]
    # Threads make their groups' grids in any order.
    kinds = [kind if group is None or field._grid.group is group else f"{kind} elsewhere" for kind, field in zip(kinds, fields)]
    roles = [(kind, _place(field._array, spans)[0] != _NONE) for kind, field in zip(kinds, fields)]
    origins = [f"{kind} {field._made_at}" for kind, field in zip(kinds, fields)]
    counts, earlier, whole = Counter[object]([*roles, *origins]), Counter[object](), digest(kinds)
    keys = []
    for index, (role, origin) in enumerate(zip(roles, origins)):
        keys.append((digest((role, counts[role])) | earlier[role], whole | index, digest((origin, counts[origin], earlier[origin]))))
        earlier.update((role, origin))
    return keys


def _fits(array: Any, layout: tuple[Any, ...]) -> bool:
    try:
        return _layout("", array) == layout
    except (TypeError, ValueError):
        return False


def _same(these: list[Array], those: list[Array]) -> bool:
    return len(these) == len(those) and all(this is that for this, that in zip(these, those))


def _bytes_of(array: Array) -> Array:
    return np.asarray(array).reshape(-1, order="A").view(np.uint8)


def _digest(array: Array) -> int:
    return zlib.crc32(_bytes_of(array).data)


def _whole_digest(array: Array) -> tuple[int, int]:
    return _digest(array), _digest(np.ascontiguousarray(_ma.getmaskarray(array))) if isinstance(array, np.ma.MaskedArray) else 0


def _with_changes(base: Array, then: Array, now: Array) -> Array:
    """A copy of ``now``, which has the element of ``base`` wherever it does not differ from ``then``."""
    merged: Array = now.copy("K") if isinstance(now, np.ma.MaskedArray) else np.array(now, order="K")
    to, before, instead = (_bytes_of(array).reshape(-1, now.itemsize) for array in (merged, then, base))
    same = (to == before).all(axis=1)
    to[same] = instead[same]
    return merged


def _memory(array: Array) -> tuple[int, int]:
    return array.__array_interface__["data"][0], array.nbytes


def _place(array: Array, spans: list[tuple[int, int]]) -> tuple[int, int]:
    """The entry in which an array lies, and its offset there."""
    first = _memory(array)[0]
    end = first + array.itemsize + sum((length - 1) * stride for length, stride in zip(array.shape, array.strides))
    return next(((index, first - start) for index, (start, size) in enumerate(spans) if start <= first < end <= start + size),
                (_NONE, 0))


def _overlaps(spans: list[tuple[int, int]]) -> list[tuple[int, int]]:
    """For each entry, a number for the block of entries that overlap it, and its offset in that block."""
    places, block, start, end = [(0, 0)] * len(spans), 0, 0, 0
    for index in sorted(range(len(spans)), key=spans.__getitem__):
        first, size = spans[index]
        if first >= end:
            block, start = index, first
        places[index], end = (block, first - start), max(end, first + size)
    return places


def _rejoin(values: list[Array], places: list[list[int]]) -> None:
    """Makes the arrays overlap as they did at the save."""
    for block in {block for index, (block, _) in enumerate(places) if block != index}:
        members = [(index, offset) for index, (other, offset) in enumerate(places) if other == block]
        joined = np.empty(max(offset + values[index].nbytes for index, offset in members), np.uint8)
        for index, offset in members:
            value = values[index]
            values[index] = np.ndarray(value.shape, value.dtype, joined, offset, value.strides)
            values[index][...] = value


def _as_class(array: Array, first_class: type[Array], entry: Array | None) -> Array:
    """A subclass has its own attributes, and may have its own arithmetic."""
    wanted = first_class if entry is None else type(entry)
    if wanted is np.ndarray:
        return array
    if entry is None or array.base is not None:  # it overlaps another
        made: Any = array.view(wanted)
        if entry is not None and hasattr(entry, "__dict__"):
            vars(made).update(vars(entry))
    else:
        made = np.ndarray.copy(entry, "K")
        np.asarray(made)[...] = array
    return cast(Array, made)


def _set_mask(array: Any, mask: Array) -> None:
    """The old mask may be shared with another array, and a hard one cannot be cleared by assignment."""
    is_hard = array.hardmask
    array.unshare_mask().soften_mask().mask = mask
    if is_hard:
        array.harden_mask()
