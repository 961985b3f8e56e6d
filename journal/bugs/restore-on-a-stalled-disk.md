# A restore that was waiting for its own disk was answered when the disk answered

**Found by** a developer, who stalled each folder that a job uses in turn.

**How it showed.** The checkpoint directory was in a FUSE folder whose server was stopped for 14 s, while ranks were killed. No healthy rank was evicted. But a replacement was still in `halyard_checkpoint_create`
4.3 s after another rank's death, and each restore waited for the disk, though its checkpoint was in memory.

**Cause.** Saves run on a thread of their own, and a step that waits for one is answered in time. Three things used the directory on the caller's thread: the creation, which resolves its path; a restore, which claims,
lists, reads and tidies it; and the destruction, which waits for a file that is being written. Of the three, only a restore involves other members.

**Fix.** Each of a restore's uses of the directory runs on another thread, while the caller watches the group. One that is left behind must not mark or remove files during the next restore. So that restore first waits for it, and is answered
in that wait too. The disk thus sees the same calls in the same order as before, and only the caller's answer comes sooner.

**Test.** `checkpoint.StalledDisk` stalls each of several kinds of disk call in turn, kills the other rank, and checks the next restore's state. It failed without the fix.

**Cost.** About ten short threads for each restore of an object that has a directory. A restore still cannot succeed until the disk answers. [A destruction no longer waits for it](destroy-on-a-stalled-disk.md).
Launchers write [their notes](two-jobs-behind-a-cut.md), and serve files, on their loop. [The event log](stalled-event-log.md) is no longer written there.
