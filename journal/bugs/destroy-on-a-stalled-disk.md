# Destroying a checkpoint object waited for a stalled disk

**Found by** a developer, with [the same fault in a restore](restore-on-a-stalled-disk.md). There is no script.

**How it showed.** A write to the shared `directory` stalled, and a peer died. `halyard_checkpoint_wait` reported that in time, but `halyard_checkpoint_destroy`, `halyard_finalize` and `halyard_rejoin` returned only when the write did.
The launcher then ended the process, so one with `will_rejoin` lost its memory.

**Cause.** The destruction joined the thread that was writing. A thread cannot be called out of the kernel, and on its return this one used the snapshot, the group and the library.

**Fix.** Every use of the directory, its closing included, runs on a thread that owns the files and shares the snapshot's mapping. It reaches the library only through one guarded link.
Once the group has broken, a call gets 0.3 s more. The link is then cut, and the thread is left to end by itself. The folder's gates fence it, as they do a paused process.
Keeping the whole object until `halyard_finalize` was weighed first, but that call would have waited in the same way.

**Test.** `archive.Destruction`. In one case a write, and then a read, goes on only after its rank has rejoined, finished and finalized.

**Cost.** One more thread for each object with a directory. A stalled call keeps one snapshot's memory, and the job's claim, until it returns or the process exits. With no failure, a destruction still waits for its save.
