# A cut-off rank that resigns runs on beside its successor

**Found by** a model, testing 4b7de4a9.

**How it shows.** Plain Python, one rank a host, default settings. A host is cut off, and 0.5 s later its rank's main thread raises an exception, while another thread writes the result. That thread is never stopped: it wrote beside the new rank from 4.7 s on, for as long as it was watched (25 s).

**How often.** 3 of 3; CONTROL=1 (no exception) passes. 0.3.0 has it too (1 of 1).

**Cause (read).** the binding resigns before it joins threads, as C's halyard_resign and fatal errors do. That ends the detector. FaultFinder::on_evicted sends HALYARD_CAUSE_EXITED to on_resigned, which notes no witness, so is_calm and is_watched stay true and the deadline is kNever. Its timer does nothing without heard_by.

**Fix.** Once a rank has resigned, its host's ranks no longer outlive the launcher's lease. That mends this case and not the rule: [`exec`](exec-behind-a-cut-is-never-stopped.md) has the cure for the others.

**Cost.** Behind a link so full that the lease runs out, the other ranks of that host are ended too.

**Test.** [`resigned-rank-outlives-a-cut`](../../tests/open/shapes/resigned-rank-outlives-a-cut.py), which failed without the fix.
