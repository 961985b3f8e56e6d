# A transfer's error names a survivor that has just exited

**Found by** [the last check](../last-check.md), at 07322388, in one survivor's error of several hundred. **Open.** The job still restarts, and the launcher names the right rank.

**How it showed.** Rank 5 was killed. Rank 0 had its error 3 ms later, and its checkpoint loop ended it. Rank 4 was in a blocking atomic on rank 0, and after 3 ms more was told that rank 0 had failed.

**Cause,** from the records and [the rules](../../docs/api.md#which-calls-fail), and not from a trace. A put, get or atomic involves only its target, so rank 5's death did not fail that call. Rank 0's exit did, and the error names the target. So it is true, but not the first cause.

**A fix, not tried.** Under `--restarts`, such an error could name the earliest verdict, as [`halyard_init`'s does](survivor-misses-the-cause.md). Without restarts the target is what a program needs to know.

**Test.** None, since it takes a race of a few milliseconds. The last check's `puts` cases object to it.
