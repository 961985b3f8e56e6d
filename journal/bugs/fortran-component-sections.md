# Fortran kept the address of a temporary

**Found by** the review of `1ca4a8b`, which wrote the script.

`halyard_grid_add_field(grid, cells%p)` succeeded, filled no ghost cell, and wrote into freed memory (`fortran-component-field`). A checkpoint saved
and restored freed memory in the same way (`fortran-component-checkpoint`).

**Cause.** For an ordinary Fortran procedure gfortran copies a section of a component, of `%re` or of a substring to a temporary, and frees it afterwards.

**Fix.** Every call that keeps an address is now a `bind(c)` interface to a C function, which gets the caller's own descriptor. Such a section was
then a strided field ([it now needs a pointer](fortran-component-moves-the-array.md)), and a checkpoint refuses it as not contiguous. An array that is not allocated is refused too. The calls that send data were at first
changed likewise, which [caused another bug](fortran-section-of-a-pointer.md).

**Tried.** A `class(*)` dummy gets the strides right and the address wrong: that of the structure, not of the component. A `bind(c)` procedure written
in Fortran would convert the descriptor twice more, and gfortran's own form counts strides in elements, which a component's need not be a multiple of.

**Cost.** The module's handle types changed, so programs must be compiled again. A temporary that the program's own procedure was given cannot be seen.

**Tests.** `fortran.random.1` and `fortran.random.2`, which `tests/fortran/random_program.py` writes, and `fortran.arguments`.
