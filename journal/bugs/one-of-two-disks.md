# A job with half of the disks can resume from an old step

**Found by** a model developer, with [the fix that made receipts name their disks](furthest-work-passed-over.md). **Open.**

**How it shows.** A job on disks A and B saves step 5. The next has only B, and saves step 10. A third has only A, and goes on from step 5. It warns that a later checkpoint may be on the other disk, whose files are not harmed.

**Cause.** [Exactly half of the keepers are a quorum](../who-owns-a-file.md#what-is-left) for a resumption.

**Why it stays.** A has the same bytes whether B went on or was destroyed. So to refuse this job is to refuse every job of two hosts that has lost a disk. That was not built.

**Test.** `known_bug.checkpoint.OneOfTwoDisks`. Its control gives the third job disk B.
