# A destroyed team or context was a dangling pointer

**Found by** the review of `1ca4a8b`, which wrote the script.

A put on a destroyed context crashed, and a query on a destroyed team answered (`destroyed-handle`).

**Fix.** A handle is now a slot's index and a serial number, as in `halyard.h`. A stale one ends the PE with its reason, even if the slot has been used again.

**Cost.** One more load in each operation on a context other than the default. A PE can have 131,072 teams at once.

**Test.** `shmem.Handles`.
