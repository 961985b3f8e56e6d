# A writer that was stopped inside a put cost itself, or its target

**Found by** the developers, who had listed it by `1ca4a8b`.

A process that was paused for over 2 s inside a put on its own host was killed by its target, and got no error (K37). If it could not be killed, the target made
its heap private and returned `HALYARD_NO_RESOURCES` from then on (K36).

**Cause.** When the writer wakes, its next instruction is a store through its own page tables. It was thought that no other process could change those.

**Fix.** A userfaultfd acts on the memory of the process that opened it, whoever holds it. Each writer gives one to the owners that it maps. At the verdict the owner
registers the writer's mapping with it, and write-protects the pages that exist. A thread that then stores there blocks. When the writer learns that it is out, it maps zeros in
their place and wakes the thread, whose call returns the error. This needs no privilege, and works across pid namespaces.

**Tests.** `CutOff.AWriterThatIsPausedInsideAPutGetsAnError` and `CutOff.AnOwnerOutlivesAWriterThatItCannotKill`. The two tests of the kill now refuse userfaultfd,
[without which the kill remains](no-userfaultfd.md).

**Cost.** One more message when a heap is mapped. A descriptor for each local writer, up to a sixteenth of `ulimit -n`. At a cut-off, one walk over the pages of the heap that are in use.
An owner can block or fill pages anywhere in the writer, which has proved the secret to it and could already be killed by it.

**Attempts.** Write-protecting the whole mapping took 4 ms, and 2 MiB of page tables, for each GiB of holes. Registering for missing and minor faults covers those at no cost. Moving the
owner to other pages loses the stores that its own threads make meanwhile. [The other options](../writer-guard.md#options) cost more.
