"""Knows each sum by its function, so that a later job is never given the sums of another.

A sum's *mark* has those values in its function's reach that are new, or that the work has changed since the sum before.
A replay repeats the work but not the shots, so whatever a shot has ever changed is *scratch*, and is left out.
journal/knowing-a-sum-by-its-function.md has the reasons.
"""
from __future__ import annotations

from typing import Any, Callable, Dict, Optional, Tuple

import numpy as np

from ._errors import Mismatch
from ._group import world
from ._reach import Reach, Value

# By name: whether the work has changed it, and its digest unless the ranks differ in that, as in a block or a clock.
Mark = Dict[str, Tuple[bool, Optional[int]]]
Saved = Tuple[int, "list[Mark]", "set[str]"]  # the job, its marks, and the scratch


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
        self._restored: Saved = 0, [], set()
        self._earlier: dict[str, int | None] = {}  # as the restored marks have them at the sum in hand
        self._job, self._is_same_work = 0, False

    def restore(self, saved: Saved) -> None:
        self._restored, self._scratch = saved, set(saved[2])
        self._telling = {name for mark in saved[1] for name, (is_changed, _) in mark.items() if is_changed}

    def begin(self, job: int, is_same_work: bool) -> None:
        self._job, self._is_same_work = job, is_same_work

    def saved(self) -> Saved:
        return self._restored if len(self._marks) < len(self._restored[1]) else (self._job, self._marks, self._scratch)

    def add(self, index: int, function: Callable[..., Any]) -> None:
        """Collective, as a sum begins. It raises Mismatch if an earlier job had another function there."""
        own = self._reach.of(function, self._scratch)
        first: dict[str, Value] = self._share(own)
        self._before = _digests(own, first)
        is_changed, differs = _any_rank([[mine not in (None, self._latest.get(name, mine)) for name, mine in self._before.items()],
                                         [mine != first[name].digest for name, mine in self._before.items()]])
        present = {name: None if is_unlike else value.digest for (name, value), is_unlike in zip(first.items(), differs)}
        mark = {name: (changed, present[name]) for name, changed in zip(first, is_changed) if changed or name not in self._present}
        self._latest |= {name: value.digest for name, value in own.items()}
        self._present |= present
        self._telling |= {name for name, changed in zip(first, is_changed) if changed or first[name].is_given}
        if index == len(self._marks):  # otherwise the program asks for it again
            self._compare(index, mark)
            self._marks.append(mark)

    def note_scratch(self, function: Callable[..., Any]) -> None:
        """Collective, after the sum's last shots."""
        now = _digests(self._reach.of(function, self._scratch), self._before)
        (is_changed,) = _any_rank([[now[name] != before for name, before in self._before.items()]])
        self._scratch |= {name for name, changed in zip(self._before, is_changed) if changed}

    def identity(self) -> bytes:
        """Of the function of the sum in hand. It is the same at every rank."""
        return ascii([(name, self._present[name]) for name in self._before if name in self._telling]).encode()

    def _compare(self, index: int, mark: Mark) -> None:
        job, marks, _ = self._restored
        if job == self._job or index >= len(marks):  # a restart runs the same program
            return
        self._earlier |= {name: digest for name, (_, digest) in marks[index].items()}
        for name in filter(self._earlier.__contains__, self._before):
            was_changed, is_changed = (name in each and each[name][0] for each in (marks[index], mark))
            if was_changed != is_changed:
                raise Mismatch(f"sum {index} has another function than when the checkpoint was saved: {name} "
                               f"{'changed' if was_changed else 'did not change'} before it in that job. A later job must "
                               "ask for the same sums first, so keep the number of those in each stage, or start afresh")
            digests = {self._earlier[name], self._present[name]}
            if len(digests) > 1 and None not in digests and name in self._telling and not self._is_same_work:
                raise Mismatch(f"sum {index} has another function than when the checkpoint was saved: {name} differs. "
                               "Start afresh, or if that does not change its result, run with HALYARD_SAME_WORK=on")


def _digests(values: dict[str, Value], names: Any) -> dict[str, int | None]:
    return {name: values[name].digest if name in values else None for name in names}


def _any_rank(flags: list[list[bool]]) -> list[list[bool]]:
    return (world.allreduce(np.array(flags, np.int32), "max") != 0).tolist()  # type: ignore[no-any-return]
