"""Sums over shots, inside an optimizer whose own state cannot be saved.

A restart runs the optimizer again from its beginning, and answers its sums from a record until it has caught up. A step
of the checkpoint is a *round*, in which each group does one shot. Each sum's record is kept by one rank, in turn.
"""
from __future__ import annotations

import hashlib
import operator
import os
import pickle
import time
import warnings
from types import SimpleNamespace
from typing import Any, Callable, Iterable, Iterator, Sequence, TypeVar

import numpy as np
from numpy.typing import ArrayLike

from . import _job
from ._checkpoint import Checkpoint
from ._errors import Mismatch, NoResources, check
from ._group import Group, world
from ._library import private
from ._marks import Marks
from ._span import span
from ._state import Entries, named_arrays
from ._steps import Steps

Result = TypeVar("Result")

_TAG = 0x73686f7473
# A checkpoint object would save nothing in a shorter shot, and takes some milliseconds to make. See journal/cheap-shots.md.
_SHORT_SECONDS = 1.0


class _Lengths:
    """Guesses from the rounds so far whether a loop is too short to need a checkpoint object. A group's members guess alike."""

    def __init__(self, rounds: int) -> None:
        self._rounds, self._to_prove, self._wrong_guesses = rounds, 1, 0
        self._most_short_steps = 0
        self._most_steps, self._has_guessed = 0, False  # in the round under way

    def needs_object(self, steps: int, is_asked_for: bool) -> bool:
        is_needed = is_asked_for or self._to_prove > 0 or steps > self._most_short_steps
        self._most_steps, self._has_guessed = max(self._most_steps, steps), self._has_guessed or not is_needed
        return is_needed

    def end_round(self, is_long: bool) -> None:
        if is_long:  # long rounds may take turns with short ones, so each further wrong guess doubles the proof
            self._wrong_guesses += self._has_guessed
            self._to_prove = self._rounds << max(self._wrong_guesses - 1, 0)
        else:
            self._to_prove, self._most_short_steps = self._to_prove - 1, max(self._most_short_steps, self._most_steps)
        self._most_steps, self._has_guessed = 0, False


class Shots:
    """Deals ``count`` shots to groups of ``ranks_per_shot`` ranks, and sums their results so that a restart loses none. Collective.

    The other ``options``, such as ``directory``, are those of its :class:`Checkpoint`.
    """

    def __init__(self, count: int, ranks_per_shot: int = 1, **options: Any) -> None:
        if count < 1 or ranks_per_shot < 1 or world.size % ranks_per_shot:
            raise ValueError(f"there must be a shot, and ranks_per_shot must divide the job's {world.size} ranks")
        self._count, self._width, self._groups = count, ranks_per_shot, world.size // ranks_per_shot
        self._rounds = -(-count // self._groups)
        first = world.member - world.member % ranks_per_shot
        self.group = Group(range(first, first + ranks_per_shot), _TAG, within=world)  #: this rank's, for a shot's grid
        self.mine = range(first // ranks_per_shot, count, self._groups)  #: the shots that this rank's group does
        self.is_replayed = False  #: whether the latest sum came from the record, so that it has been reported before
        self._records: dict[int, bytes] = {}  # of the finished sums that this rank keeps
        self._digests: list[bytes] = []  # of the arguments of each sum that has begun
        self._marks = Marks(lambda value: _share(pickle.dumps(value), 0))  # of their functions
        self._total: Any = None  # of the rounds so far
        self._sums, self._first_step, self._is_running = 0, 0, False
        self._finished: list[Checkpoint] = []  # of the latest round, and worth keeping until its results are saved
        self._keeps_any = False  # some rank has those
        self._chooses_interval = not options.get("interval_steps") and not os.environ.get("HALYARD_REHEARSAL")
        self._is_overdue = False  # the latest round alone has outlasted that interval, or its save has failed
        self._lengths = _Lengths(self._rounds)
        self._left_by: BaseException | None = None  # which a shot has raised
        self._loop_error: Exception | None = None  # which one of `steps` has raised in the shot under way
        self._number = 0  # of the latest shot
        self._turn = -1  # of its latest loop, among those with no object too, since a restart may give them one
        self._begun_turn = -1  # of the latest that the program has entered
        self._is_in_loop = False  # the program is in the body of that one
        self._loops: list[Checkpoint] | None = None  # that `steps` has made for the shot under way
        options.setdefault("name", "shots")
        hosts = [_job.host_of(rank) for rank in range(world.size)]  # on others, a shot's loop may have other blocks
        self._identity = hashlib.sha256(repr((options["name"], options.get("description"), hosts)).encode()).digest()
        self.checkpoint = Checkpoint({}, **options)  #: for :meth:`Checkpoint.add_input` and its ``info``
        self.checkpoint.add_functions("sums", self._save, self._restore)

    def run(self, work: Callable[[], Result]) -> Result | None:
        """Calls ``work()`` at every rank, and returns its result. It should run the optimizer, and write the results.

        After a failure it is called from its beginning, and must ask for the same sums again.
        """
        def from_the_beginning(first_step: int) -> Result:
            self._first_step, self._is_running, _job.is_between_shots = first_step, True, True
            self._marks.begin(*self.checkpoint._job_and_consent())
            try:
                result = work()
                self._require_whole_sums()
            finally:
                self._is_running = _job.is_between_shots = False
            if first_step and self._sums * self._rounds <= first_step:
                raise Mismatch(f"the work has ended after {self._sums} sums, but the checkpoint is of one that made more; start afresh")
            return result

        if len(self.checkpoint._functions) == 1:  # the sums are whole, but what the program has added may be by block
            check(private.halyard_private_checkpoint_ignore_blocks(self.checkpoint._handle))
        return self.checkpoint.run(from_the_beginning)

    def sum(self, shot: Callable[..., Any], *arguments: ArrayLike) -> Any:
        """Returns, at every rank, the sum of ``shot(number, *arguments)`` over all the shots, in their order. Collective.

        Every member of a group calls ``shot``, and the first member's result counts: a number, an array, a tuple of those,
        or None for nothing. The ``arguments`` are arrays or numbers, and must have the same bits at every rank. A
        :class:`Checkpoint` that ``shot`` makes for :attr:`group` is closed for it.
        """
        self._require_whole_sums()
        if not _job.is_between_shots or not self._is_running:
            raise ValueError("call sum in the work that was given to run, and not inside a shot")
        index, self._sums = self._sums, self._sums + 1
        self._compare(index, _digest_of(arguments))
        self._marks.add(index, shot)
        keeper, steps = index % world.size, range(index * self._rounds, self._sums * self._rounds)
        self.is_replayed = steps.stop <= self._first_step
        if self.is_replayed:
            private.halyard_private_time_step(steps.start)  # for the step deadline, a replay is progress
            return _share(self._records.get(index), keeper)
        self._total = _share(pickle.dumps(self._total), keeper) if steps.start < self._first_step else None
        for step in range(max(steps.start, self._first_step), steps.stop):
            try:
                self._begin_round(step)
            except NoResources:  # the program may ask for this sum again, which then goes on from this round, with a new save
                self._sums, self._first_step, self._is_overdue = index, step, True
                raise
            turn = step - steps.start
            began = time.monotonic()
            result = self._do(shot, self.mine[turn], arguments) if turn < len(self.mine) else None
            self._add_round(result, time.monotonic() - began)
        self._marks.note_scratch(shot)
        if world.member == keeper:
            self._records[index] = pickle.dumps(self._total)
        return self._total

    def steps(self, count: int, state: Entries | SimpleNamespace, *, empty: bool | Sequence[str] = False, **options: Any) -> Iterable[int]:
        """For a shot's time loop, as in ``for step in shots.steps(1000, {"u": u})``. Collective over :attr:`group`.

        After a failure it restores the ``state``, and begins at a later step, if the shot was long enough to be worth a
        save. Inside anything but a ``for`` statement, such as ``enumerate``, it always begins at 0.
        The ``state`` and the ``options`` are as for a :class:`Checkpoint`. A shot may have several such loops in turn.
        One inside another saves nothing, and is repeated with the outer one's step.
        The entries that ``empty`` names, or with True all, are filled with zeros before step 0.
        """
        if self._loops is None:
            raise ValueError("only a shot may call steps; give this loop to sum")
        if self._begun_turn != self._turn:
            raise ValueError("a shot's loops must run in turn, and the one before has not begun; give one loop all the state")
        entries = vars(state) if isinstance(state, SimpleNamespace) else state
        cleared = list(entries) if empty is True else [empty] if isinstance(empty, str) else list(empty or ())
        if self._is_in_loop:
            _clear({name: entries[name] for name in cleared})
            return range(count)
        self._end_loop()
        self._turn += 1
        loops, turn = self._loops, self._turn

        def begin(may_skip: bool) -> Iterator[int]:
            if self._loops is not loops or self._begun_turn >= turn:
                raise ValueError("the steps of a shot can be looped over only once, and in that shot; call steps again")
            self._begun_turn = turn
            if not self._has_object(count, bool(options), may_skip):
                _clear({name: entries[name] for name in cleared})
                return self._noting_body(_timed_steps(count), may_skip)
            options["name"] = f"{options.get('name') or 'shot'}-{self._number}-loop-{turn}"
            options.setdefault("start_again_if_lost", True)
            loops.append(Checkpoint(state, group=self.group, **options))
            loops[-1].mark_repeatable()
            for name in cleared:
                loops[-1].mark_empty(name)
            return self._noting_body(self._noting_errors(loops[-1]._steps(count)), may_skip)

        return Steps(begin)

    def _noting_body(self, steps: Iterator[int], is_for_statement: bool) -> Iterator[int]:
        """A ``for`` statement drops its iterator however it is left. Anything else may keep one that it has done with."""
        self._is_in_loop = is_for_statement
        try:
            yield from steps
        finally:
            self._is_in_loop &= not is_for_statement

    def _noting_errors(self, steps: Iterator[int]) -> Iterator[int]:
        """A shot may catch every exception, but one from its loop's own object leaves it with no result."""
        try:
            yield from steps
        except Exception as error:
            self._loop_error = error
            raise

    def _has_object(self, count: int, has_options: bool, may_skip: bool) -> bool:
        if not self._lengths.needs_object(count, has_options or bool(os.environ.get("HALYARD_REHEARSAL"))):
            return False
        if not may_skip:
            warnings.warn("a restart will repeat this loop from step 0; to save it, write `for step in shots.steps(...):` "
                          "with nothing around the call, and in no generator", stacklevel=4)
        return bool(self.group.allgather(int(may_skip)).all())

    def _require_whole_sums(self) -> None:
        if self._left_by:
            raise RuntimeError("an exception has left a sum, which other groups may still be in; catch it inside the shot, "
                               "and return a result such as inf") from self._left_by

    def _end_loop(self) -> None:
        """For one that the program has left early."""
        if self._loops:
            self._loops[-1]._end_steps()

    def _compare(self, index: int, digest: bytes) -> None:
        if len(np.unique(world.allgather(np.frombuffer(digest, np.uint64)))) > 1:
            raise Mismatch(f"the ranks differ in the arguments of sum {index}; each must run the same optimizer to the same bits, "
                           "so fix its seeds, and use one build of NumPy with one thread")
        if index == len(self._digests):
            self._digests.append(digest)
        if self._digests[index] != digest:
            raise Mismatch(f"sum {index} has other arguments than when the checkpoint was saved; the optimizer must repeat "
                           "itself to the bit, so fix its seeds and keep its options, or start afresh")

    def _begin_round(self, step: int) -> None:
        # The library orders a save some calls ahead, by the pace so far. That may be hours if the rounds have become long.
        (self.checkpoint._step_and_save if self._is_overdue else self.checkpoint.step)(step)
        if self._keeps_any:
            self.checkpoint.wait()
        while self._finished:
            self._finished.pop().close()

    def _do(self, shot: Callable[..., Any], number: int, arguments: tuple[ArrayLike, ...]) -> Any:
        earlier, _job.is_between_shots, self._loops = set(_job.open_checkpoints), False, []
        self._number, self._turn, self._begun_turn, self._loop_error = number, -1, -1, None
        self._is_in_loop = False
        _job.sum_of_shot = hashlib.sha256(self._identity + self._digests[-1] + self._marks.identity()).hexdigest()[:16]
        try:
            with span(f"shot {number}"):
                result = shot(number, *arguments)
            if self._loop_error:
                raise self._loop_error
        except BaseException as error:
            self._left_by = error
            raise
        finally:
            _job.sum_of_shot = ""
        self._end_loop()
        _job.is_between_shots, self._loops = True, None
        for made in sorted(_job.open_checkpoints - earlier, key=operator.attrgetter("_serial")):
            info = made.info
            if info.saves or info.origin != "start":
                self._finished.append(made)
            else:
                made.close()
        return result

    def _add_round(self, result: Any, seconds: float) -> None:
        own = pickle.dumps(_checked(result)) if self.group.member == 0 and result is not None else b""
        with span("sum of the shots"):
            was_long = seconds >= _SHORT_SECONDS
            is_overdue = was_long and self._chooses_interval and seconds >= self.checkpoint.info.interval_seconds
            sizes, kept, is_long, overdue = world.allgather([len(own), len(self._finished), int(was_long), int(is_overdue)]).T
            self._keeps_any, self._is_overdue = bool(kept.any()), bool(overdue.any())
            self._lengths.end_round(self._keeps_any or bool(is_long.any()))
            for leader in np.flatnonzero(sizes).tolist():
                self._total = _plus(self._total, _share(own, leader, int(sizes[leader])))

    def _save(self) -> bytes:
        keeps_total = (len(self._digests) - 1) % world.size == world.member  # a restore may save before any sum
        total = self._total if keeps_total else None
        return pickle.dumps((self._count, self._width, self._records, self._digests, total, self._marks.saved()))

    def _restore(self, data: bytes) -> None:
        count, width, self._records, self._digests, self._total, *marks = pickle.loads(data)
        if marks:  # 0.3.0 saved none
            self._marks.restore(marks[0])
        if (count, width) != (self._count, self._width):
            raise Mismatch(f"the checkpoint is of {count} shots with {width} ranks each; give those, or start afresh")


def _clear(entries: Entries) -> None:
    for _, array in named_arrays(entries):
        array[...] = np.zeros((), array.dtype)


def _timed_steps(count: int) -> Iterator[int]:
    time_step = private.halyard_private_time_step
    for step in range(count):
        time_step(step)
        yield step
    time_step(-1)


def _digest_of(arguments: tuple[ArrayLike, ...]) -> bytes:
    digest = hashlib.sha256()
    for array in (np.asarray(each, order="C") for each in arguments):
        if array.dtype.hasobject:
            raise TypeError("the arguments of a sum must be arrays or numbers")
        digest.update(f"{array.dtype}{array.shape}".encode())
        digest.update(array.reshape(-1).view(np.uint8).data)
    return digest.digest()[:8]


def _checked(result: Any) -> Any:
    if isinstance(result, tuple):
        return tuple(map(_checked, result))
    if not isinstance(result, (int, float, complex, np.number, np.ndarray)):
        raise TypeError(f"a shot must return a number, an array or a tuple of those, not {type(result).__name__}")
    if isinstance(result, np.ndarray) and result.dtype == bool:
        raise TypeError("a shot cannot return an array of booleans, whose sum would be their 'or'; convert it with astype(int)")
    return result


def _plus(total: Any, more: Any) -> Any:
    if total is None:
        return more
    if isinstance(total, tuple) and isinstance(more, tuple) and len(total) == len(more):
        return tuple(map(_plus, total, more))
    if isinstance(total, tuple) or isinstance(more, tuple) or np.shape(total) != np.shape(more):
        raise ValueError("every shot must return results of the same shapes")
    result = total + more
    is_of_fixed_width = isinstance(result, (np.ndarray, np.number)) and result.dtype.kind in "iu"
    if is_of_fixed_width and np.any((more >= 0) != (result >= total)):
        raise OverflowError(f"the sum of the shots does not fit in {result.dtype}; return a wider type")
    return result


def _share(pickled: bytes | None, root: int, size: int | None = None) -> Any:
    """The value of which the rank `root` has the bytes."""
    own = pickled or b""
    if size is None:
        size = int(world.broadcast(np.array([len(own)]), root)[0])
    buffer = np.frombuffer(bytearray(own), np.uint8) if world.member == root else np.empty(size, np.uint8)
    return pickle.loads(world.broadcast(buffer, root).data)
