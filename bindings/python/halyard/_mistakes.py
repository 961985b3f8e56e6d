"""Checks for mistakes with time levels, which would give a wrong result in silence. None needs the same values in a repeated step."""
from __future__ import annotations

import gc
import sys
import traceback
import warnings
import weakref
import zlib
from collections import Counter
from types import FunctionType, ModuleType
from typing import TYPE_CHECKING, Any, Mapping, Sequence

import numpy as np

from ._arrays import Array
from ._errors import InvalidArgument
from ._library import lib

if TYPE_CHECKING:
    from ._grid import Field


class _Probe:
    """Holds an array as a field does, and nothing else refers to it."""

    def __init__(self) -> None:
        self._array = np.empty(1)


def _references(holder: Field | _Probe) -> int:
    return sys.getrefcount(holder._array) if hasattr(sys, "getrefcount") else 0


_OWN_REFERENCES = _references(_Probe())
_MOST_STEPS_REMEMBERED = 100_000
_MOST_SAVES_REMEMBERED = 8
_MOST_SEARCHES = 20  # in a row, since each costs about a millisecond
_DEEPEST_SEARCH, _WIDEST_SEARCH = 4, 10_000  # in references


class ForgottenBind:
    """Watches one grid for exchanges of arrays that the program has let go of, while it makes others like them.

    It could still ask a field for its array, so only the grid's end shows that it never did.
    """

    def __init__(self) -> None:
        self._unread: Counter[Field] = Counter()  # such exchanges of each field's present array, in a row
        self._abandoned: Counter[Field] = Counter()  # those before its latest bind, less the exchanges since
        self._searches: Counter[Field] = Counter()
        self._alike: dict[Field, list[weakref.ref[Array]]] = {}  # the program's arrays at the latest such exchange
        self._digests: dict[Field, int] = {}  # of the field's own cells then

    def on_exchange(self, fields: Sequence[Field]) -> None:
        is_reachable = False
        for field in fields:
            is_held = field._array.base is not None or _references(field) > _OWN_REFERENCES
            is_reachable |= is_held or field._was_asked or not field._was_held
            field._was_held |= is_held
        for field in fields:
            self._abandoned[field] -= 1
            if is_reachable:
                self._unread[field] = self._searches[field] = 0
            elif self._searches[field] < _MOST_SEARCHES:
                self._searches[field] += 1
                self._unread[field] += self._has_a_successor(field) and self._searches[field] > 1
                digest, earlier = _digest(field._array[field.owned]), self._digests.get(field)
                self._digests[field] = digest
                if self._searches[field] > 1 and digest != earlier:  # the program still writes to it, by its address
                    self._unread[field], self._searches[field] = 0, _MOST_SEARCHES

    def on_bind(self, field: Field) -> None:
        self._abandoned[field] = max(self._abandoned[field], self._count(field))
        self._unread[field] = 0

    def on_end(self) -> None:
        has_forgotten = any(max(self._count(field), self._abandoned[field]) > 1 for field in self._unread)
        self._unread.clear()
        if has_forgotten:
            raise InvalidArgument("the program went on exchanging an array that it no longer held, so its result is wrong; if it "
                                  "makes a new array, as u = u + 1 does, it must call field.bind with that")

    def _count(self, field: Field) -> int:
        return 0 if field._was_asked else self._unread[field]

    def _has_a_successor(self, field: Field) -> bool:
        """A member that only sends, or a benchmark, lets go of its array too, but makes no new one at each step."""
        known = {id(reference()) for reference in self._alike.get(field, [])}
        alike = [array for array in _arrays_of_the_callers() if array.shape == field._array.shape]
        self._alike[field] = [weakref.ref(array) for array in alike]
        return any(id(array) not in known for array in alike)


def _arrays_of_the_callers() -> list[Array]:
    """Those in the variables of the program's running functions and their modules, and in what those hold."""
    found: list[Array] = []
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1)) if frame.f_globals.get("__package__") != __package__]
    values: list[Any] = [value for frame in frames for names in (frame.f_locals, frame.f_globals) for value in names.values()]
    for _ in range(_DEEPEST_SEARCH):
        found += [value for value in values if issubclass(type(value), np.ndarray)]
        holders = {id(value): value for value in values if not issubclass(type(value), (type, ModuleType, FunctionType))}
        values = gc.get_referents(*holders.values())[:_WIDEST_SEARCH]
    return found


class LeftOutLevel:
    """Watches one field for an array that takes turns with the state's, and carries new values from one step to the next.

    That is only a warning, since the program may derive it from the state after each restore. It is an error if a repeated
    step exchanges the array as the failure left it, and the first time it held something else.
    """

    def __init__(self) -> None:
        self._step = 0
        self._has_had_state_step = False  # one in which the field exchanged only the state's arrays
        self._in_step: set[bool] = set()  # whether each array that this step has exchanged is in the state
        self._outsider: weakref.ref[Array] | None = None  # the latest that was not
        self._carries = False
        # Digests of the outsider's own cells.
        self._when_exchanged: dict[int, int] = {}  # by step
        self._latest = self._at_step = 0
        self._at_restore: int | None = None

    def on_step(self, field: Field, step: int) -> None:
        self._has_had_state_step |= self._in_step == {True}
        if len(self._in_step) == 2:  # as the stages of one step do
            self._has_had_state_step = False
        self._step, self._in_step = step, set()
        self._at_step = self._present_digest(field) or 0

    def on_restore(self, field: Field) -> None:
        self._in_step, self._at_restore = set(), self._present_digest(field)

    def on_exchange(self, field: Field, is_in_state: bool, entries: Sequence[Array]) -> None:
        is_first = not self._in_step
        self._in_step.add(is_in_state)
        if is_in_state or not is_first or not self._has_had_state_step:
            return
        array, digest = field._array, _digest(field._array[field.owned])
        if not self._outsider or self._outsider() is not array:
            self._outsider, self._carries, self._when_exchanged, self._at_restore = weakref.ref(array), False, {}, None
        elif self._carries and digest == self._at_restore != self._when_exchanged.get(self._step, digest):
            _abort(f"step {self._step} exchanges an array that the restore has not given back; put every time level in the state")
        elif not self._carries and self._latest != digest == self._at_step and not any(
                entry.shape == array.shape and _digest(entry[field.owned]) == digest for entry in entries):
            self._carries = True
            warnings.warn("a field takes turns between the checkpoint's arrays and one that an earlier step wrote; unless the "
                          "program derives that from the state after a restore, put it in the state", RuntimeWarning, 5)
        self._latest, self._at_restore = digest, None
        self._when_exchanged[self._step] = digest
        if len(self._when_exchanged) > _MOST_STEPS_REMEMBERED:
            self._when_exchanged = dict(list(self._when_exchanged.items())[_MOST_STEPS_REMEMBERED // 2:])

    def _present_digest(self, field: Field) -> int | None:
        array = self._outsider() if self._outsider else None
        return None if array is None else _digest(array[field.owned])


class FieldOutOfTurn:
    """Watches the step after a restore that has bound fields to each other's arrays.

    A program that picks a field by the array which it once gave it then exchanges the wrong level. Only a process that has
    run the step before can tell.
    """

    def __init__(self) -> None:
        self._step: int | None = None
        self._exchanged: dict[int, tuple[Field, ...]] = {}  # by step
        self._first_time: tuple[Field, ...] = ()
        self._moved: dict[Field, Array] = {}  # by the restore just before this step, with the arrays that it gave them

    def on_step(self, step: int, moved: dict[Field, Array]) -> None:
        if self._moved and self._step is not None and all(field._array is array for field, array in self._moved.items()):
            then, now = self._moved.keys() & self._first_time, self._moved.keys() & self._exchanged.get(self._step, ())
            if then and now and not then & now:
                _abort(f"step {self._step} exchanges another level than before the restore, which has bound the fields to each "
                       "other's arrays; choose a field by field.array, or bind it before each exchange")
        self._step, self._moved, self._first_time = step, moved, self._exchanged.pop(step, ())
        if len(self._exchanged) > _MOST_STEPS_REMEMBERED:
            self._exchanged = dict(list(self._exchanged.items())[_MOST_STEPS_REMEMBERED // 2:])

    def on_restore(self) -> None:
        self._step = None

    def on_exchange(self, field: Field) -> None:
        if self._step is not None and field not in (earlier := self._exchanged.get(self._step, ())):
            self._exchanged[self._step] = (*earlier, field)


class EntryOutOfTurn:
    """As :class:`FieldOutOfTurn`, after a restore of what ``save`` made. No call need mark the steps there.

    So it compares the entries that are exchanged until the next call. A right program repeats one of them, unless they were
    only for an output at the save. That is ruled out if two fields took turns in an entry, or if a swap followed them and the
    save is repeated.
    """

    def __init__(self, entries: Mapping[str, Array]) -> None:
        self._entries = entries
        self._step: int | None = None  # of the latest save or restore, until a call with another number
        self._exchanged: set[tuple[str, Field]] = set()  # since then
        self._earlier: dict[int, set[tuple[str, Field]]] = {}  # after the latest saves
        self._first_time: set[str] = set()
        self._is_comparable = False
        self._moved: dict[Field, Array] = {}  # by the restore, with the arrays that it gave them
        self._latest: tuple[Field, list[int]] | None = None  # of those to be exchanged, and all their digests then

    def on_restore(self, step: int, moved: dict[Field, Array]) -> None:
        earlier = self._earlier.get(step, set())
        self._step, self._exchanged, self._moved, self._latest = step, set(), moved, None
        self._first_time = {key for key, _ in earlier}
        self._is_comparable = len(earlier) > len(self._first_time)

    def on_call(self, step: int | None, *, is_save: bool = False) -> None:
        """``step`` is None at the end of the work."""
        if step == self._step:
            self._is_comparable |= is_save
            return
        if self._is_comparable and self._latest and self._differs():
            _abort(f"the work from step {self._step} exchanges another level than before the restore, which has bound the fields "
                   "to each other's arrays; choose a field by field.array, or bind it before each exchange")
        self.stop()
        if is_save and step is not None:
            self._step = step
            self._earlier = dict([*self._earlier.items(), (step, self._exchanged)][-_MOST_SAVES_REMEMBERED:])

    def stop(self) -> None:
        if all(self._entries.get(key) is field._array for key, field in self._exchanged):  # no swap has followed them
            self._exchanged.clear()
        self._step, self._exchanged, self._moved = None, set(), {}

    def on_exchange(self, field: Field) -> None:
        if self._step is None:
            return
        self._exchanged.update((key, field) for key, array in list(self._entries.items()) if array is field._array)
        if field in self._moved and self._differs():
            digests = [_digest(array[each.owned]) for each, array in self._moved.items()]
            if self._latest and self._latest[0] is not field and self._latest[1] == digests:  # it refreshes both, in any order
                self._moved = {}
            self._latest = field, digests

    def _differs(self) -> bool:
        now = {key for key, _ in self._exchanged}
        is_as_restored = all(field._array is array for field, array in self._moved.items())
        return bool(self._moved and is_as_restored and now and self._first_time) and not now & self._first_time


def _abort(message: str) -> None:
    print(f"halyard: {message}", file=sys.stderr, flush=True)
    lib.halyard_abort(1)  # a replacement would not know, and would go on
    raise ValueError(message)


def _digest(cells: Array) -> int:
    return zlib.crc32(np.asarray(cells).tobytes())
