# A Fortran checkpoint saves a deallocated field that was added by `halyard_checkpoint_add_grid`

**Open.** A model found it, testing 37323776. No fix has been tried.

**How it shows.** A grid has a wavefield, which is exchanged by `halyard_grid_exchange(grid, [wave])`, and an image, which is not. The image is replaced by `move_alloc` at each step. Nothing is refused, each save copies the freed block, and after one kill the job ends with 0 and an image of garbage (5e37 for 100). A calm run is right. The default shared libgfortran: this is not `static-fortran-saves-a-deallocated-array`.

**How often.** Every run; the control (assignment in place) is right.

**Cause (read; agrees with the run).** The free *is* noticed, but under the grid's handle. bindings/fortran/checkpoints.c (`halyard_fortran_checkpoint_step`, `_save`, `_restore`) asks `require_kept_arrays` only for the checkpoint's handle, and `halyard_checkpoint_add_grid` (halyard_checkpoints.f90) keeps none of the grid's arrays under it. `halyard_checkpoint_loop` asks nothing before it restores, either.

**Test.** [`fortran-add-grid-saves-a-freed-field`](../../tests/open/languages/fortran-add-grid-saves-a-freed-field.py), which is expected to fail.
