# Destroying a checkpoint object hid the failure of its last write

**Found by** a tester of operations.

**How it showed.** A program ended with `halyard_checkpoint_save`, `halyard_checkpoint_destroy` and `halyard_finalize`, on a disk that had filled. Every call succeeded, and the next job resumed from an older step.

**Cause.** Only a destructor waited for that save, so nothing reported its outcome.

**Fix.** Both calls do all their work, and then return `HALYARD_NO_RESOURCES`. The rule is that of the loop's end: a program that has been told of a failed write since its latest restore, and has gone on, is not told again.

**Test.** `checkpoint.OneDirectory`: `test_a_failed_write_that_nobody_waited_for_is_reported_when_the_object_is_destroyed`.

**Cost.** None.

## A last save that failed for another reason

**Found by** a tester of the core.

**How it showed.** The same three calls succeeded, and the next job found nothing, if the arena had no room for the shards, or the members gave different steps. No call had said that it was saved.

**Fix.** If the save that the destruction waits for fails, the member that met the error returns it. The others see only a broken group.

**Test.** `checkpoint.OneDirectory`: `test_so_is_a_save_of_different_steps`.

A save that a member's death interrupts [is still not reported](death-in-the-last-save.md) by the destruction.
