# With fortran.md's numbering, `checkpoint export` gives the field of the step before

**Open.** A model found it, testing 37323776. No fix has been tried.

**How it shows.** The manual's own program, with a `directory`: export says "from step 80", and the file equals the field after 79 steps. The script has the same numbering.

**How often.** Every run. The control numbers levels as checkpoints.

**Cause.** docs/fortran.md calls `halyard_checkpoint_step(step - 1)` and then `halyard_grid_bind_step(step)`; export takes level `step mod n` of the checkpoint's step. The script keeps the old numbering, so it goes on showing if only the manual is changed.

**Test.** [`fortran-manual-exports-the-level-before`](../../tests/open/languages/fortran-manual-exports-the-level-before.py), which is expected to fail.
