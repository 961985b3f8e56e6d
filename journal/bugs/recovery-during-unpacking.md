# A recovery by another thread changed the cells that a grid was unpacking

**Found by:** not recorded.

**How it showed.** `halyard_grid_wait` returned `HALYARD_OK` with a neighbour's cells from after a recovery. Its thread had been held up while it copied them out of the inbox, and another had recovered the group meanwhile.

**Cause.** A recovery waits for the calls that are using the group. The grid counted as one only while it waited for the strips, and not while it unpacked them.

**Fix.** It counts for the whole of its start, wait and test.

**Test.** `grid.ByAnotherThreadWaitsForAnExchangeThatIsBeingUnpacked`.

**Cost.** Two more atomic operations in each of those calls.
