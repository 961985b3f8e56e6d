# A pointer's holder that was not killed could still store after the error

**Found by** the review of `1ca4a8b`, which wrote the script.

This was what was left of K8 (`pointer-stores-pass-the-fence`), after [the first fix](pointer-stores-after-the-error.md). A failed process that had a pointer from `halyard_pointer_to` went on storing
through it if the heap's owner could not kill it, as from another pid namespace, or if the owner was the one that had been evicted.

**Cause.** The owner's only other course was to make its heap private and leave the job. It did not, since in another pid namespace a holder that has merely crashed looked the same.

**Fix.** The owner [cuts the holder's mapping off](writer-stopped-inside-a-put.md), and kills nobody. Where userfaultfd is refused, the holder hands over a pidfd of its own, which shows its exit
across namespaces. So the owner can tell a crash, and makes its heap private only if the holder lives and cannot be killed. An evicted owner does that if the process that its error names keeps a pointer.

At first a holder hung if it gave its pointer to the library as the buffer of a put or get over a socket: the thread blocked with the agent's lock, which the verdict needs. Mapping zeros under that
thread could send them to a third rank. So a holder that has used a pointer in that way says so in its writer guard, and is still killed.

**Tests.** `CutOff.APointerThatIsAPutsSourceHangsNobody`, `CutOff.APointersHolderLivesAndStoresNothingAfterTheError`, `WriterGuard.AnOwnerThatCanNeitherCutOffNorKillAPointersHolderStops`,
`WriterGuard.AnOwnerOutlivesAPointersHolderThatCrashesOutOfItsSight` and `SharedSegment.TakesNoStoreThroughAPointerOfTheProcessThatAnEvictedOwnerNames`.

**Cost.** An owner that can do neither [is lost](no-userfaultfd.md), where it used to go on and take the stores. A failed holder's loads may block too, until it has been told.
A child that the holder has forked is no rank: it keeps its copy of the pointer, as it did when the holder was killed.
