# Destroying a checkpoint object waits for a stalled disk

**Found by** a developer, with [the same fault in a restore](restore-on-a-stalled-disk.md). **Open.** A creation no longer uses the disk, and a launcher's note has its own thread.

**How it shows.** A write to the shared `directory` stalls, and a peer dies. `halyard_checkpoint_wait` reports that in time, but `halyard_checkpoint_destroy` returns only when the write does.
Nothing is lost, and the job does not hang: the launcher ends the process after its grace. A process with `will_rejoin` is replaced where it could have rejoined.

**Cause.** The destruction joins the thread that is writing.

**Why it is open.** A thread cannot be called out of the kernel. When it returns, it uses the snapshot, the group and the library, all of which the program may free next.
Keeping the object until `halyard_finalize` was worked through but not built: the group would have to outlive its own destruction, and `halyard_finalize` and `halyard_rejoin` would wait in the same way.
A fix needs the file's writer to own all that it touches, and the rounds of `src/archive` are not divided so.

**Test.** `known_bug.archive.DestroyOnAStalledDisk`.
