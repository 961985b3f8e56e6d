# With fortran.md's numbering, `checkpoint export` gave the field of the step before

**Found by** a model, testing 37323776. With a `directory`, the manual's own program exported "from step 80" the field after 79 steps.

**Cause.** It called `halyard_checkpoint_step(step - 1)` and then `halyard_grid_bind_step(step)`. Export takes level `step mod n` of the checkpoint's step.

**Fix.** The manual gives both calls one number, and says why. The changelog tells a program with the old numbering how to name its level.

**The library cannot mend the old numbering.** It could record how far the bound level is ahead of the checkpoint's step. But a right program that computes level `s + 1` and then exchanges it makes the very same calls, and its level of step `s` is `s mod n`.

**Test.** [`fortran-manual-exports-the-level-before`](../../tests/open/languages/fortran-manual-exports-the-level-before.py). The tester's script had its own copy of the old numbering, which no fix of the manual could reach.
It now takes the program from the manual, and compares the export with a run of 80 steps. It fails with the old manual.
