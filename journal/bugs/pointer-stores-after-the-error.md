# Stores through a pointer landed after the error

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `pointer-stores-pass-the-fence` (K8) a paused process woke after its target had been told that it had failed, and stored through `halyard_pointer_to`.

**Cause.** Such a store enters no writer guard, and one process cannot unmap another's memory.

**Fix.** Taking a pointer sets a flag in the writer guard. A process that hears of its own eviction covers its peers' segments and clears the flag. If the flag is still set
10 ms after the verdict, the owner kills the process, as it does one that is stopped inside a put. `shmem_init` took a pointer only to see whether it could, which would have had every
paused PE killed. It now calls `halyard_can_point_to`.

Moving the heap to a new file was the other way. It copies the whole heap under running threads, and cuts off the living peers too.

The kill is now only a fallback: the owner first [cuts the holder off](pointer-holder-that-is-not-killed.md).

**Test.** `WriterGuard.AWriterWithAPointerIsKilledBeforeTheOwnerIsTold`.

**Cost.** A process that has a pointer and pauses for over 2 s dies of `SIGKILL`, where it used to get an error.
