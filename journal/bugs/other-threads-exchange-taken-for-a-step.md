# The end of a loop took another thread's exchange for a step

**Found by** a tester of the core.

**How it showed.** With no fault, a loop's last call gave `HALYARD_MISMATCH` if a second thread had a halo object on the same group, and was an exchange behind its neighbour.

**Cause.** To find a member that makes more steps, that call asked every halo object of the group whether a neighbour was ahead, whichever thread used it.

**Fix.** It asks only those whose latest exchange the caller started, or all of them in a process with one thread.

**Test.** A case of `checkpoint.Loops`, which failed without the fix.

**Cost.** One store in each start. Where other threads make the steps' exchanges, a member that ends early is found only by the next poll.
