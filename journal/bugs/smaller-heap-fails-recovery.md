# One machine with a smaller heap failed every recovery

**Found by** a tester of operations.

**How it showed.** A host or a spare had a `ulimit -v` of 8 GiB, so its `auto` heap was smaller. The job started and saved. Its first drain or failure ended it with `HALYARD_MISMATCH`, and its checkpoint in memory was lost (P77, P117).

**Cause.** A recovery compared the size of the whole heap, which the start of a job does not.

**Fix.** It compares only the blocks that have been allocated, and the registered regions.

**Test.** `checkpoint.SmallerHeap`, which failed without the fix.

**Cost.** None. The members of a `halyard_alloc` must still have heaps of one size, so a program that allocates after a recovery on such a spare gets `HALYARD_MISMATCH` there. One whose set-up does not fit the spare's heap fails as before.
Set `HALYARD_HEAP_SIZE` to what every machine can have.
