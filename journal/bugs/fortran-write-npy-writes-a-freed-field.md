# Fortran's `halyard_grid_write_npy` writes a deallocated field

**Open.** A model found it, testing 37323776. No fix has been tried.

**How it shows.** The program scales its field by `move_alloc` after the last exchange, and calls `halyard_grid_write_npy`. The file holds the freed block (malloc's pointers, then the old values), and the job ends with 0.

**How often.** Every run; the control (assignment in place) is right.

**Cause (read).** Exchanges, scatter and gather call `require_kept_arrays` (bindings/fortran/grids.c). `halyard_grid_write_npy` and `halyard_grid_read_npy` (halyard_grids.f90) go straight to the library. So `read_npy` should write *into* freed memory (not run).

**Test.** [`fortran-write-npy-writes-a-freed-field`](../../tests/open/languages/fortran-write-npy-writes-a-freed-field.py), which is expected to fail.
