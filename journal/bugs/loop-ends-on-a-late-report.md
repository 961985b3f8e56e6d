# A thread that was told late of a lost reply ended the checkpoint loop

**Found by** a tester of the core, in the fix that tells every thread of a lost reply.

**How it showed.** Worker threads issued `halyard_get_nbi`, and quieted only if the step's collective call had succeeded. A rank paused, and the loop recovered and restored. Each worker's first quiet then returned the old error,
and the loop ended with it at every survivor. They all exited, and the checkpoint in memory was lost.

**Cause.** The loop took `HALYARD_PEER_FAILED` in a whole group for the failure of a rank outside it, which would only be met again.

**Fix.** The process counts the quiets that fail only for an earlier loss. If one has, the loop rolls the group back again. A real failure outside the group then ends the next attempt.
The restore does not simply forget the losses, since a thread of another group may need its reply.

**Test.** `checkpoint.Interrupted`.

**Cost.** One more recovery and restore if all threads quiet in the same step, and at worst one for each thread. After 256 for each failure the loop ends, as it did.
