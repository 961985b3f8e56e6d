"""Knows each sum by its function, so that a later job is never given the sums of another.

A sum's *mark* has those values in its function's reach that are new, or that the work has changed since the sum before.
A replay repeats the work but not the shots, so whatever a shot has ever changed is *scratch*, and is left out.
journal/knowing-a-sum-by-its-function.md has the reasons.
"""
from __future__ import annotations

import hashlib
from typing import Any, Callable, NamedTuple, NoReturn

import numpy as np

from ._errors import Mismatch
from ._group import world
from ._reach import Reach, Value


class Mark(NamedTuple):
    # By name: whether the work has changed it, and its digest unless the ranks differ in that, as in a block or a clock.
    values: dict[str, tuple[bool, int | None]]
    toggled: frozenset[str]  # the names that have come or gone since the sum before
    identity: bytes  # of the function, for the names of the shots' own checkpoints


class Saved(NamedTuple):
    job: int
    marks: list[Mark]
    scratch: set[str]


class Marks:
    """Every rank has the same marks, of the names that the first can reach."""

    def __init__(self, share: Callable[[Any], Any]) -> None:
        """``share`` returns the first rank's argument at every rank."""
        self._share, self._reach = share, Reach()
        self._marks: list[Mark] = []
        self._scratch: set[str] = set()
        self._latest: dict[str, int] = {}  # this rank's own digests, as each was last seen
        self._before: dict[str, int | None] = {}  # those of the sum in hand
        self._telling: set[str] = set()  # the names whose values tell sums apart: those that are given, or ever changed
        self._present: dict[str, int | None] = {}
        self._restored = Saved(0, [], set())
        self._earlier: dict[str, int | None] = {}  # as the restored marks have them at the sum in hand
        self._job, self._is_same_work = 0, False

    def restore(self, saved: Saved) -> None:
        self._restored, self._scratch = saved, set(saved.scratch)
        self._telling = {name for mark in saved.marks for name, (is_changed, _) in mark.values.items() if is_changed}

    def begin(self, job: int, is_same_work: bool) -> None:
        self._job, self._is_same_work = job, is_same_work

    def saved(self) -> Saved:
        return self._restored if len(self._marks) < len(self._restored.marks) else Saved(self._job, self._marks, self._scratch)

    def add(self, index: int, function: Callable[..., Any]) -> None:
        """Collective, as a sum begins. It raises Mismatch if an earlier job had another function there."""
        own = self._reach.of(function, self._scratch)
        first: dict[str, Value] = self._share(own)
        toggled = frozenset(first.keys() ^ self._before.keys() if index > 0 else ())
        self._before = _digests(own, first)
        is_changed, differs = _any_rank([[mine not in (None, self._latest.get(name, mine)) for name, mine in self._before.items()],
                                         [mine != first[name].digest for name, mine in self._before.items()]])
        present = {name: None if is_unlike else value.digest for (name, value), is_unlike in zip(first.items(), differs)}
        values = {name: (changed, present[name]) for name, changed in zip(first, is_changed) if changed or name not in self._present}
        self._latest |= {name: value.digest for name, value in own.items()}
        self._present |= present
        self._telling |= {name for name, changed in zip(first, is_changed) if changed or first[name].is_given}
        if index < len(self._marks):  # the program asks for it again
            return
        mark = Mark(values, toggled, hashlib.sha256(ascii([each for each in present.items() if each[0] in self._telling]).encode()).digest()[:8])
        if index < len(self._restored.marks):
            saved = self._restored.marks[index]
            if self._restored.job != self._job:  # a restart runs the same program
                self._compare(index, saved, mark)
            mark = mark._replace(identity=saved.identity)
        self._marks.append(mark)

    def note_scratch(self, function: Callable[..., Any]) -> None:
        """Collective, after the sum's last shots."""
        own = self._reach.of(function, self._scratch)
        now = _digests(own, self._before)
        (is_changed,) = _any_rank([[now[name] != before for name, before in self._before.items()]])
        self._scratch |= {name for name, changed in zip(self._before, is_changed) if changed}
        self._scratch |= self._share(own.keys() - self._before.keys())

    def identity(self) -> bytes:
        """Of the function of the sum in hand. Every rank has the same, and so has any start that has restored this sum."""
        return self._marks[-1].identity

    def _compare(self, index: int, saved: Mark, mark: Mark) -> None:
        def refuse(words: str) -> NoReturn:
            raise Mismatch(f"sum {index} has another function than when the checkpoint was saved: {words}")

        self._earlier |= {name: digest for name, (_, digest) in saved.values.items()}
        names = [name for name in self._before if name in self._earlier]
        for name in names:
            was_changed, is_changed = (name in each.values and each.values[name][0] for each in (saved, mark))
            if was_changed != is_changed:
                refuse(f"{name} {'changed' if was_changed else 'did not change'} before it in that job. A later job must "
                       "ask for the same sums first, so keep the number of those in each stage, or start afresh")
        unlike = [name for name in names if name in self._telling and len({self._earlier[name], self._present[name]} - {None}) > 1]
        unlike += sorted((saved.toggled ^ mark.toggled) - self._scratch)
        if unlike and not self._is_same_work:
            refuse(f"{unlike[0]} differs. Start afresh, or if that does not change its result, run with HALYARD_SAME_WORK=on")


def _digests(values: dict[str, Value], names: Any) -> dict[str, int | None]:
    return {name: values[name].digest if name in values else None for name in names}


def _any_rank(flags: list[list[bool]]) -> list[list[bool]]:
    return (world.allreduce(np.array(flags, np.int32), "max") != 0).tolist()  # type: ignore[no-any-return]
