"""Steps that may begin late only where a ``for`` statement takes them directly.

Whatever else takes them may count or collect them, as ``enumerate`` and ``list`` do, and no checkpoint has that state.
journal/bugs/loops-of-a-shot.md has the reasons.
"""
from __future__ import annotations

import inspect
import opcode
import sys
from types import FrameType
from typing import Callable, Iterator

_GET_ITER, _FOR_ITER = opcode.opmap["GET_ITER"], opcode.opmap["FOR_ITER"]
_PADDING = {opcode.EXTENDED_ARG, opcode.opmap.get("CACHE")}


class Steps:
    def __init__(self, begin: Callable[[bool], Iterator[int]]) -> None:
        """``begin`` is told whether it may skip the steps that have been saved."""
        self._begin = begin

    def __iter__(self) -> Iterator[int]:
        return self._begin(_is_at_for_statement(sys._getframe(1)))


def _is_at_for_statement(frame: FrameType) -> bool:
    """False if in doubt. A generator may hand the steps on to anything, and so may a comprehension's result."""
    code = frame.f_code
    if code.co_flags & (inspect.CO_GENERATOR | inspect.CO_ASYNC_GENERATOR) or code.co_name.endswith("comp>"):
        return False
    operations = (each for each in code.co_code[frame.f_lasti::2] if each not in _PADDING)
    return (next(operations, None), next(operations, None)) == (_GET_ITER, _FOR_ITER)
