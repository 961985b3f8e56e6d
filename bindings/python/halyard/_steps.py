"""Steps that may begin late only where a ``for`` statement takes them directly.

Whatever else takes them may count or collect them, as ``enumerate`` and ``list`` do, and no checkpoint has that state.
journal/bugs/loops-of-a-shot.md has the reasons.
"""
from __future__ import annotations

import dis
import functools
import inspect
import sys
from types import CodeType
from typing import Callable, Iterator


class Steps:
    def __init__(self, begin: Callable[[bool], Iterator[int]]) -> None:
        """``begin`` is told whether it may skip the steps that have been saved."""
        self._begin = begin

    def __iter__(self) -> Iterator[int]:
        caller = sys._getframe(1)
        return self._begin(_is_for_statement(caller.f_code, caller.f_lasti))


@functools.lru_cache(maxsize=64)
def _is_for_statement(code: CodeType, offset: int) -> bool:
    """False if in doubt, and in a generator, which may hand the steps on to anything."""
    if code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR):
        return False
    rest = [each for each in dis.get_instructions(code) if each.offset >= offset and each.opname != "EXTENDED_ARG"]
    if [each.opname for each in rest[:2]] != ["GET_ITER", "FOR_ITER"]:
        return False
    return not _is_comprehension([each for each in rest[2:] if each.offset < rest[1].argval])


def _is_comprehension(body: list[dis.Instruction]) -> bool:
    """Whether a loop's body adds to a container that lies on the stack beneath the loop's own iterator."""
    inner_ends: list[int] = []
    for each in body:
        inner_ends = [end for end in inner_ends if end > each.offset]
        if each.opname == "FOR_ITER":
            inner_ends.append(each.argval)
        elif each.opname in ("LIST_APPEND", "SET_ADD", "MAP_ADD") and each.argval > len(inner_ends) + 1:
            return True
    return False
