"""State that a pair of the program's functions saves and restores."""
from __future__ import annotations

from typing import Any, Callable

from ._errors import check
from ._library import c_string, ffi, lib


class Functions:
    def __init__(self) -> None:
        self._callbacks: list[Any] = []
        self._raised: list[BaseException] = []

    def add(self, handle: Any, name: str, save: Callable[[], Any], restore: Callable[[bytes], object]) -> None:
        if not callable(save) or not callable(restore):
            raise TypeError("give a function that returns the state as bytes, and one that takes them")

        def call_save(_context: Any, writer: Any) -> int:
            state = save()
            try:
                view = memoryview(state)
            except TypeError:
                raise TypeError(f"the function that saves {name!r} must return bytes, not {type(state).__name__}") from None
            data = ffi.from_buffer(view if view.c_contiguous else view.tobytes())
            return int(lib.halyard_state_write(writer, data, len(data)))

        def call_restore(_context: Any, data: Any, count: int) -> int:
            restore(ffi.buffer(data, count)[:])
            return 0

        pair = [ffi.callback(f"halyard_{kind}_function", function, error=1, onerror=lambda _, error, __: self._raised.append(error))
                for kind, function in (("save", call_save), ("restore", call_restore))]
        self._callbacks += pair
        check(lib.halyard_checkpoint_add_functions(handle, c_string(name), *pair, ffi.NULL))

    def __len__(self) -> int:
        return len(self._callbacks) // 2

    def raise_any(self) -> None:
        """After a call of the library, which has failed if a function has raised."""
        if self._raised:
            raise self._raised.pop()
