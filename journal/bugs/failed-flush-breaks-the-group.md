# One member's failed flush broke its group

**Found by** a model that read [the fix for buffered output](buffered-output-at-a-restart.md). There is no script.

**How it showed.** A member whose own file could not be flushed got `HALYARD_NO_RESOURCES`. The others got another error, and none could go on.

**Cause.** The error was thrown before the members' vote on the save.

**Fix.** It travels in that vote, and is a failed save like any other. It is reported only at the next save, which must not commit a step beyond the lost output. So all of a process's saves fail until the program has been told.

**Test.** `checkpoint.FailedFlush`.

**Cost.** One more word in the vote.
