"""The C library, through cffi, which releases the GIL around every call.

The build makes halyard.cdef by preprocessing halyard.h, so no declaration is repeated here. Nothing is compiled against
Python, so one installation serves every interpreter.
"""
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import cffi

_FOLDER = Path(__file__).parent

ffi: Any = cffi.FFI()
ffi.cdef((_FOLDER / "halyard.cdef").read_text())
_opened = ffi.dlopen(str((_FOLDER / (_FOLDER / "library.path").read_text().strip()).resolve()))
lib: Any = SimpleNamespace(**{name: getattr(_opened, name) for name in dir(_opened)})  # whose functions can be wrapped


# ffi.from_buffer without its Python wrapper, which would cost as much again.
from_buffer: Any = ffi._backend.from_buffer
BYTES, WORDS = ffi.typeof("char[]"), ffi.typeof("uint64_t[]")


def choose(what: str, name: str, options: dict[str, int]) -> int:
    """Returns the constant for one of a few names."""
    if name not in options:
        raise ValueError(f"{what} must be one of {', '.join(map(repr, options))}, not {name!r}")
    return options[name]


def sized(struct: str, **fields: Any) -> Any:
    """Returns a new options struct whose `size` is set."""
    return ffi.new(f"{struct}*", {"size": ffi.sizeof(struct), **fields})


def c_string(text: "str | None") -> Any:
    """The result must be kept for as long as C uses it."""
    return ffi.NULL if text is None else ffi.new("char[]", text.encode(errors="surrogateescape"))
