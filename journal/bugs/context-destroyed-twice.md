# A context that was destroyed twice was freed twice

**Found by** a review of the code.

**How it showed.** By reading. The second `halyard_context_destroy` used freed memory, or destroyed a later context that had the same address.

**Cause.** A context's handle was its address, where those of groups, halo objects and grids go through the handle table.

**Fix.** It goes through the table too. That costs an operation on such a context one more load, and the default context nothing.

**Test.** `Context.ThatHasBeenDestroyedIsRefusedThoughAnotherHasTakenItsPlace`. `SlowPeer.DoesNotHoldUpTheEndOfAContextAndGetsItsWritesByTheRecovery` compared two
handles to see that a busy stream is not reused. Handles now always differ, so it quiets the new context instead.
