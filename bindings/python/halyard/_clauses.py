"""How the program is going to end, as far as its bytecode tells.

Python shows an exception in the same way in every kind of clause, so only the code that is yet to run says if it has been caught for good.
"""
from __future__ import annotations

import dis
import enum
import sys
from traceback import walk_stack
from types import FrameType
from typing import Iterator

_EXITS = "exit", "quit", "_exit", "Exit", "SystemExit"
# The instructions have other names in each version of Python.
_CATCHES = "POP_EXCEPT", "PREP_RERAISE_STAR", "CALL_INTRINSIC_2", "RETURN_VALUE", "RETURN_CONST"
_JUMPS = "JUMP_FORWARD", "JUMP_BACKWARD", "JUMP_ABSOLUTE"
_FILLERS = "PUSH_NULL", "PRECALL", "EXTENDED_ARG", "NOP"


class _Ending(enum.Enum):
    PASSES_ON = enum.auto()  # as a `finally` does
    FAILS = enum.auto()
    MAY_BE_GOOD = enum.auto()


def is_cleaning_up_after_an_error() -> bool:
    """Whether this thread runs on behalf of a `finally` or a `with` that an error is passing, or of an `except` that ends in one."""
    _, error, traceback = sys.exc_info()
    if traceback is None or isinstance(error, GeneratorExit) or isinstance(error, SystemExit) and not error.code:
        return False
    callers = [frame for frame, _ in walk_stack(sys._getframe(1))] + [traceback.tb_frame]
    may_exit = any(name in _EXITS for helper in callers[:callers.index(traceback.tb_frame)] for name in helper.f_code.co_names)
    endings = set(_endings_of_clause(traceback.tb_frame, may_exit))
    return _Ending.PASSES_ON in endings or endings == {_Ending.FAILS}


def will_exit_with_a_result() -> bool:
    """Whether the main module has a statement such as `sys.exit(main())`."""
    for frame, _ in walk_stack(sys._getframe()):
        if frame.f_globals.get("__name__") == "__main__":
            code = [each for each in dis.get_instructions(frame.f_code) if each.opname not in _FILLERS]
            if any(each.opcode in dis.hasname and each.argval == "exit" and after.opname in ("LOAD_NAME", "LOAD_GLOBAL")
                   for each, after in zip(code, code[1:])):
                return True
    return False


def _endings_of_clause(frame: FrameType, may_exit: bool) -> Iterator[_Ending]:
    """Follows each way from the frame's present instruction. One that has named an exit may end well, whatever comes after."""
    code = list(dis.get_instructions(frame.f_code))
    place_of = {each.offset: place for place, each in enumerate(code)}
    ways = [(place, may_exit) for offset, place in place_of.items() if offset <= frame.f_lasti][-1:]
    for place, may_exit in ways:
        each = code[place]
        names_an_exit = _names_an_exit(each, frame)
        if each.opname == "RERAISE":
            yield _Ending.PASSES_ON
        elif each.opname in _CATCHES:
            yield _Ending.MAY_BE_GOOD
        elif each.opname == "RAISE_VARARGS" and each.arg == 0:
            yield _Ending.FAILS
        elif each.opname == "RAISE_VARARGS" or names_an_exit and _calls_with_an_error(code[place + 1:]):
            yield _Ending.MAY_BE_GOOD if may_exit else _Ending.FAILS
        else:
            following = [] if each.opname.startswith(_JUMPS) else [place + 1]
            if each.opcode in dis.hasjrel + dis.hasjabs and not each.opname.startswith("SETUP_"):
                following.append(place_of[each.argval])
            ways += {(next_place, may_exit or names_an_exit) for next_place in following if next_place < len(code)} - set(ways)


def _names_an_exit(instruction: dis.Instruction, frame: FrameType) -> bool:
    if instruction.opcode not in dis.hasname:
        return False
    value = frame.f_globals.get(instruction.argval)
    return instruction.argval in _EXITS or isinstance(value, type) and issubclass(value, SystemExit)


def _calls_with_an_error(code: list[dis.Instruction]) -> bool:
    """As in `sys.exit(1)`. A status that is yet to be computed may be a good one."""
    status, call, *_ = (each for each in code if each.opname not in _FILLERS)
    return status.opname in ("LOAD_CONST", "LOAD_SMALL_INT") and bool(status.argval) and call.opname.startswith("CALL")
