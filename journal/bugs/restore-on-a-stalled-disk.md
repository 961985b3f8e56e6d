# A call that is waiting for its own disk is answered when the disk answers

**Found by** a developer, who stalled each folder that a job uses in turn.

**Open.**

**How it showed.** The checkpoint directory was in a FUSE folder whose server was stopped for 14 s, while ranks were killed. No healthy rank was evicted. But a replacement was still in `halyard_checkpoint_create`
4.3 s after another rank's death, and each restore waited for the disk, though its checkpoint was in memory.

**Cause.** Saves run on a thread of their own, and a step that waits for one is answered in time. Three things use the directory on the caller's thread: the creation, which resolves its path; a restore, which claims,
lists, reads and tidies it; and the destruction, which waits for a file that is being written. Of the three, only a restore involves other members.

**Why it is open.** No fix has been built. A restore uses the directory in over a dozen places, between collective calls. Each would need a thread that can be abandoned, and one that woke later could
then mark or remove files during the next restore. That would risk saved data for the sake of an answer on which the caller cannot act, since its next restore needs the same disk.

**Launchers** write [their notes](two-jobs-behind-a-cut.md), and serve files, on their loop. [The event log](stalled-event-log.md) no longer is.

**Test.** `known_bug.checkpoint.restore_on_a_stalled_disk`.
