# A host that lost the shared directory saved under its mount point, and the good checkpoints were removed

**Found by** a tester of operations.

**How it showed.** The shared file system was unmounted on one of three hosts, under a running job whose user could write to the mount point. Every later save had `in_directory` of 1, and the next job
got `HALYARD_NO_CHECKPOINT` (P88).

**Cause.** A writer whose folder had vanished took it for removed, and made it again, on the host's own disk. The other members then removed their parts of the last whole checkpoints.

**Fix.** A writer remembers the device on which it last saw its gate. It makes its folder again only on that device. Otherwise the write fails, as on a full disk: every member is told, and the older files stay.
Saves succeed again once the file system is back, under any device number.

A replacement that starts on such a host has seen no other device. That was at first left to the shards, since its restore finds the directory not shared. A second tester lost the checkpoint that way, with three such hosts.
So each process tells its launcher how deep its folder's mount point is, and a replacement's writes fail if an earlier process there had a deeper one. If the file system comes back, they fail until it too is replaced.
A rank that comes to a machine where it has never run has no such history, and takes the directory there for a local one.

**Tests.** `checkpoint.UnmountedDirectory`, two of whose three cases failed without the fix. `Writers.ADirectoryThatHasBeenRemovedIsMadeAgain` shows what must go on working.

A tester of that fix found that a replacement then took a directory which had been moved to another disk for an unmounted one. The launcher now goes by the latest write that succeeded, which costs each write a few `stat` calls. Another found the same before the first such write, so a folder that has this run's files is accepted too.

**Cost.** One message to the launcher before a process's first write, whose answer a replacement awaits for up to 2 s. A job that exits on the error now uses up its restarts, where it went on if only one or two hosts had lost the mount. A running job no longer follows its directory to an empty one on another file system.

A bind mount of the very file system that lies under it has the same device, so mounts are now told apart by their ids: `checkpoint.BindMount`.
