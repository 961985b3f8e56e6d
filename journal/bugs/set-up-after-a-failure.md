# A failure during set-up, or `halyard_connect` in a replacement, ended the job

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `crash-in-set-up-ends-job` (K96): after a crash between two allocations, every recovery was a mismatch. `connect-fails-in-replacement`: each replacement was told of an earlier failure, and exited.

**Cause.** Without `halyard_init_resilient` a survivor could never make the calls that the replacement had made alone. `halyard_connect` was not counted among the set-up calls.

**Fix.** Once a recovery has found that the set-ups differ, a survivor's set-up calls go ahead alone. Wherever those do, `halyard_connect` connects to the ranks that live.

**Test.** `collective.Survivor.CatchesUpOnceARecoveryHasSaidThatItIsBehind` and `collective.Replacement.ConnectsInItsSetUpWhoeverHasFailed`.

**Cost.** With `halyard_init_resilient`, `halyard_connect` no longer reports a failure; the next operation with that rank does.

**Rejected, on paper.** Going ahead in every job with `--restarts` would stop allocations from being barriers in programs that have not asked for that.
