# Members that waited for each other in different calls hung

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `waits-in-different-groups-hang` (K67) and `exchange-against-barrier-hangs`.

**Cause.** Members compared their calls only within one group's tree.

**Fix.** After 10 s a member says by gossip which call it is in. One that holds that call up answers with its own, and if the first holds that one up, it gets `HALYARD_MISMATCH` (`collective/deadlock.h`).
The time only saves gossip; the proof needs none.

**Test.** `collective.OneThread.*`, of which `AChainOfLongWaitsIsNoDeadlock` guards the other side.

**Cost.** A few updates of gossip for each wait of over 10 s. A job with no failure timeout is left stuck, for a debugger or `halyard why`.

**What cannot be known.** In a process with a second thread, that thread may be about to make the missing call, so such a process takes no part.
