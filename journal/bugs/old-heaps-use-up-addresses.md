# Each rejoin in Python used up a whole heap's addresses

**Found by** a model tester: `python-rejoin-uses-up-ulimit-v`.

**How it showed.** Under `ulimit -v`, a later `halyard.rejoin()` could not map its heap.

**Cause.** NumPy's arrays may outlive their job, so the whole segment stayed mapped: the arena, and all of the heap.

**Fix.** Only the heap stays, up to the end of the furthest block that there has been.

**Test.** `python.OldHeaps`.

**Cost.** None. The old arrays themselves keep their addresses, as promised.
