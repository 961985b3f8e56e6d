# A job ends with status 0, though a crash has interrupted its last save

**Found by** a tester of the core. It is what is left of [a last save that failed unseen](destroy-hides-a-failed-write.md).

**How it shows.** A program with no checkpoint loop ends with `halyard_checkpoint_save`, `halyard_checkpoint_destroy` and `halyard_finalize`. One member is killed just after the first of those. Its replacement is told that the others have left, and finalizes.
Every call of the others succeeds, the job's status is 0, and the directory has nothing of that save (P4, P87). No call had said that it was saved.

**Cause.** The destruction waits for the save, and reports only an error that its own member has met. It must succeed in a broken group.

**An attempt that was undone.** Returning `HALYARD_PEER_FAILED` was built and run. It failed a correct program, which saves, gets that error from a barrier, destroys the object and recovers.

**To avoid it,** call `halyard_checkpoint_wait` after the last save.

**Left to try.** Returning that error only if no call has told this process of the failure; or a warning.

**Test.** `checkpoint.death_in_the_last_save`.

**What removed it.** An incarnation in which a rank has failed cannot end with status 0 ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.Restarts`.
