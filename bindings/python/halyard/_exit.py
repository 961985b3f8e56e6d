"""A ``sys.exit`` with an error, whose status no exit handler can see.

The rank still finalizes, so that ranks which all end that way keep their status and are not replaced. But others may be
waiting for it, so after a moment it resigns, which is a failure to them.
"""
from __future__ import annotations

import dis
import functools
import sys
import threading

from ._library import lib

_GRACE_SECONDS = 2

_original = sys.exit
_latest: SystemExit | None = None  # if it has an error
is_watching = False
has_error = False  # such an exit is ending the program


def _exit(status: object = None, /) -> None:
    global _latest
    try:
        _original(status)  # type: ignore[arg-type]
    except SystemExit as leaving:
        if is_watching and threading.current_thread() is threading.main_thread():
            _latest = leaving if _is_error(leaving) else None
        raise


# Now, since sys.exit(main()) looks it up before main can call init. A plain function would become a method in a class.
setattr(sys, "exit", functools.wraps(_original)(functools.partial(_exit)))


def _is_error(leaving: SystemExit) -> bool:
    return not (leaving.code is None or (isinstance(leaving.code, int) and leaving.code == 0))


def _has_ended_the_program(leaving: SystemExit) -> bool:
    """Its traceback begins at the last frame that handled it. One that has caught it has gone on to other instructions."""
    last = leaving.__traceback__
    if last is None:
        return False
    frames = [last.tb_frame]
    while frames[-1].f_back:
        frames.append(frames[-1].f_back)
    ends = [dis.opname[frame.f_code.co_code[frame.f_lasti]] for frame in frames]
    passed_it_on = frames[0].f_code is _exit.__code__ or frames[0].f_lasti == last.tb_lasti or ends[0] == "RERAISE"
    return passed_it_on and not ends[-1].startswith("RETURN")


def on_end_of_program(is_joined: bool) -> None:
    global _latest, has_error
    leaving, _latest = _latest, None
    has_error = is_joined and leaving is not None and _is_error(leaving) and _has_ended_the_program(leaving)
    if not has_error:
        return
    timer = threading.Timer(_GRACE_SECONDS, lib.halyard_resign)
    timer.daemon = True
    try:
        timer.start()
    except RuntimeError:  # Python 3.12.0 to 3.12.2 start no thread this late
        lib.halyard_resign()
