"""The C library, through cffi, which releases the GIL around every call.

The build makes halyard.cdef by preprocessing halyard.h, so no declaration is repeated here. Nothing is compiled against
Python, so one installation serves every interpreter.
"""
import os
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import cffi

_FOLDER = Path(__file__).parent

ffi: Any = cffi.FFI()
ffi.cdef((_FOLDER / "halyard.cdef").read_text())
ffi.cdef("int halyard_private_broadcast(halyard_group, void*, size_t, int, uint64_t, uint64_t*);"  # see src/api/binding_calls.h
         "int halyard_private_allgather(halyard_group, void*, void*, size_t, uint64_t, uint64_t*);"
         "int halyard_private_allreduce(halyard_group, void*, void*, size_t, unsigned, unsigned, uint64_t, uint64_t*, int);"
         "int halyard_private_quiet_at_once(halyard_context);")
# Both libraries must stay loaded when the interpreter has gone: see at_exit.c.
_LIBRARY = (_FOLDER / (_FOLDER / "library.path").read_text().strip()).resolve()
_opened = ffi.dlopen(str(_LIBRARY), os.RTLD_NODELETE)
lib: Any = SimpleNamespace(**{name: getattr(_opened, name) for name in dir(_opened)})  # whose functions can be wrapped
ffi.cdef("halyard_status halyard_private_halo_outbox(halyard_halo, size_t, void**);"  # see src/api/binding_calls.h
         "halyard_status halyard_private_halo_inbox(halyard_halo, size_t, const void**);")
ffi.cdef("halyard_status halyard_private_grid_move(halyard_grid, int, int, void*, const char*, const void*, size_t, int);")
ffi.cdef("void halyard_private_add_flusher(void*); void halyard_private_remove_flusher(void*); void halyard_private_expect_mpi(void);")
ffi.cdef("halyard_status halyard_private_checkpoint_create(halyard_group, void*, char**, size_t, halyard_checkpoint*);"
         "halyard_status halyard_private_checkpoint_leave_body(halyard_checkpoint);")
ffi.cdef("halyard_status halyard_private_checkpoint_mark_mask(halyard_checkpoint, const char*, halyard_grid, int);")
ffi.cdef("halyard_status halyard_private_checkpoint_step_and_save(halyard_checkpoint, uint64_t);")
ffi.cdef("halyard_status halyard_private_checkpoint_get_job(halyard_checkpoint, uint64_t*, bool*);")
ffi.cdef("halyard_status halyard_private_checkpoint_ignore_blocks(halyard_checkpoint);")
ffi.cdef("halyard_status halyard_private_time_step(int64_t);")
ffi.cdef("halyard_status halyard_private_file_close(int, int);")
ffi.cdef("halyard_status halyard_private_file_adopt(const char*, int, halyard_flush_function, void (*)(void*, uint64_t), void*);")
ffi.cdef("void halyard_private_file_note_buffer(int);")
ffi.cdef("halyard_status halyard_private_finalize_at_exit(int);")
private: Any = _opened
lib.halyard_checkpoint_create_for = private.halyard_private_checkpoint_create
lib.halyard_checkpoint_leave_body = private.halyard_private_checkpoint_leave_body
lib.halyard_grid_move = private.halyard_private_grid_move
ffi.cdef("void halyard_python_use_library(void*, void*, void*); void* halyard_python_exit_with(int);"
         "void halyard_python_finalize_at_exit(void); void halyard_python_fail_at_exit(void);"
         "void halyard_python_begin_grace(void); void halyard_python_cancel_grace(void);")
at_exit: Any = ffi.dlopen(str(_FOLDER / "at-exit.so"), os.RTLD_NODELETE)

# ffi.from_buffer without its Python wrapper, which would cost as much again.
from_buffer: Any = ffi._backend.from_buffer
BYTES, WORDS = ffi.typeof("char[]"), ffi.typeof("uint64_t[]")


def command() -> str:
    """The `halyard` command that was installed with the library, which is in lib/ or in a folder of that."""
    return next((str(path) for folder in list(_LIBRARY.parents)[1:3] if (path := folder / "bin/halyard").exists()), "halyard")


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
