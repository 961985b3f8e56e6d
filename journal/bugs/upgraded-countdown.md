# After an upgrade, a loop that counts down preferred an old file of format 3

**Found by** a model tester of the operator's tools: `upgraded-countdown-prefers-an-old-step`.

**How it showed.** Under `--checkpoint-dir`, 3db911ab counted down to step 500, and this version went on to 450. A backup of step 990 was then restored in silence, and 450 was removed.
A spare that still had step 990 got the job refused.

**Cause.** Format 3 has no distance, so its step stands for one. Step 990 thus outranked its own descendant, whose distance was 560.

**Fix.** A checkpoint of format 4 names its parent's step, and so its direction. If it counts down, it outranks one of format 3 in its lineage that has a higher step and a lower count: `Checkpoint::has_counted_down_from`.
The choice, the search for late work and the removal of files all ask that.

**Test.** `Upgrade.ACountdownIsFurtherThanTheFormat3ThatItHasPassed` in `store_simulation`.

**What is left.** This was seen by reading, and not run: if the upgraded job went on from an old backup, a file of format 3 that had counted further down still ranks below it.

**Cost.** None.
