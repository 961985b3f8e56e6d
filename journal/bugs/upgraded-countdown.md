# After an upgrade, a loop that counts down preferred an old file of format 3

**Found by** a model tester of the operator's tools: `upgraded-countdown-prefers-an-old-step`.

**How it showed.** Under `--checkpoint-dir`, 3db911ab counted down to step 500, and this version went on to 450. A backup of step 990 was then restored in silence, and 450 was removed.
A spare that still had step 990 got the job refused.

**Cause.** Format 3 has no distance, so its step stands for one. Step 990 thus outranked its own descendant, whose distance was 560.

**The first fix** let a checkpoint of format 4 that counted down outrank one of format 3 with a higher step and a lower count, in three places. A job that had gone on from an old backup still beat a file that had counted further.

**Fix.** [The upgrade](../upgrading-in-place.md#where-a-label-comes-from) finds the direction, and gives a countdown a distance that grows as its steps fall. Running code has no case for it.

**Tests.** `archive.upgrade.Backups` and `archive.upgrade.Countdowns`, on files that 3db911ab and 48d5a931 wrote.

**Cost.** An upgraded countdown also beats a further branch that was begun from nothing. The job warns, and removes neither.
