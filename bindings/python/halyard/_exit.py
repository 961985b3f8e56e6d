"""A ``sys.exit`` with an error, whose status no exit handler can see.

The rank still finalizes, so that ranks which all end that way keep their status and are not replaced. But others may be
waiting for it, so after a moment it resigns, which is a failure to them.
"""
from __future__ import annotations

import functools
import os
import sys
import threading

from ._library import lib

_GRACE_SECONDS = 2

_watched_pid: int | None = None
has_error = False  # such an exit is ending the program


def watch() -> None:
    global _watched_pid
    if _watched_pid is None:
        original = sys.exit

        @functools.wraps(original)
        def exit(status: object = None, /) -> None:
            try:
                original(status)  # type: ignore[arg-type]
            except SystemExit as leaving:
                is_success = leaving.code is None or (isinstance(leaving.code, int) and leaving.code == 0)
                if not is_success and threading.current_thread() is threading.main_thread():
                    vars(leaving)["_halyard"] = _Witness()
                raise

        setattr(sys, "exit", exit)
    _watched_pid = os.getpid()


class _Witness:
    """Goes when its exception does. If none of the program's code is running by then, nothing has caught that."""

    def __del__(self) -> None:
        global has_error
        if sys is None or sys.is_finalizing() or sys._getframe().f_back or _watched_pid != os.getpid():
            return
        has_error = True
        timer = threading.Timer(_GRACE_SECONDS, lib.halyard_resign)
        timer.daemon = True
        timer.start()
