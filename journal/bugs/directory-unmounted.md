# A host that lost the shared directory saved under its mount point, and the good checkpoints were removed

**Found by** a tester of operations.

**How it showed.** The shared file system was unmounted on one of three hosts, under a running job whose user could write to the mount point. Every later save had `in_directory` of 1, and the next job
got `HALYARD_NO_CHECKPOINT` (P88).

**Cause.** A writer whose folder had vanished took it for removed, and made it again, on the host's own disk. The other members then removed their parts of the last whole checkpoints.

**Fix.** A writer remembers the device on which it last saw its gate. It makes its folder again only on that device. Otherwise the write fails, as on a full disk: every member is told, and the older files stay.
Saves succeed again once the file system is back, under any device number.

A replacement that starts on such a host has seen no other device. But its restore finds that the directory is not shared, so the other hosts' files then hold its shards.

**Tests.** `checkpoint.UnmountedDirectory`, whose first case failed without the fix. `Writers.ADirectoryThatHasBeenRemovedIsMadeAgain` shows what must go on working.

**Cost.** None in time. A running job no longer follows its directory to an empty one on another file system. A bind mount of the very file system that lies under it cannot be told from a removal.
