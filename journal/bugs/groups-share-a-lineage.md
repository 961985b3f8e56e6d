# Two groups that began in the same microsecond had one lineage

**Found by** the project's own tests, once, and foreseen by a tester of the fixes.

**How it showed.** In `checkpoint.FilesOfOtherGroups`, a disk stayed full for good. It did not recur in over 1,000 runs, with and without pauses. With a clock that gives both groups the same time, it fails in just that way, so this is the likely cause.

**Cause.** A lineage was named by the time of day. A launcher makes room only by removing files of other lineages than the writer's, and took the other group's for its own.

**Fix.** The time is rounded up to one whose remainder, by the job's size, is the first member's rank. A process does not use its last one again, but two threads of one first member that restore at once can still get the same: a tester saw that once in 640 objects, with no harm.

**Test.** `checkpoint.GroupsThatBeganTogether`.

**Cost.** None.
