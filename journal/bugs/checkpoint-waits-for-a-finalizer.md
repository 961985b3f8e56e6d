# A checkpoint's calls waited for ever for a member that had finalized

**Found by** a tester of the core.

**How it showed.** One member called `halyard_finalize` from the body of a loop whose steps needed no exchange, or made one save less than another. The others stayed in `halyard_checkpoint_step` or `halyard_checkpoint_wait`.

**Cause.** A checkpoint's own messages were awaited with no other check than whether the group had broken.

**Fix.** A wait for one that has lasted a second asks whether its sender is finalizing, as a collective call does. It then gets `HALYARD_MISMATCH` and breaks the group, which ends the other members' waits.

**Test.** `checkpoint.Interrupted`.

**Cost.** One reading of the clock for each such wait.
