# A drain's unfinished save hid the checkpoint before it

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `drain-save-hides-earlier-checkpoint` (K66) two of three hosts' ranks died during a drain's save. The survivor had a whole copy of the reported checkpoint, and every rank got `HALYARD_NO_CHECKPOINT`.

**Cause.** The survivor had done its part of the new save, so the restore chose that and dropped the earlier one. A drain's save can survive fewer losses.

**Fix.** If no member knows that the chosen save had ended, the earlier checkpoint is kept until the search is over, and is tried after the directory's newer ones.

**Test.** `moves.OtherMoments`. The script waits for a level that [is no longer reported](level-needs-a-majority.md), and is right once it waits for the true one.
Its case there fails against the library and launcher of `1ca4a8b`.

**Cost.** None: both checkpoints were in memory already.
