# One crash as a loop on a child group ended made the recovery repeat for ever

**Found by** a tester of the core. The fix of [objects between loops](objects-between-loops.md) had missed it.

**How it showed.** Two loops ran in turn on a group from `halyard_group_create_within`. A crash in the first one's last barrier held one member back. Its loop returned `HALYARD_PEER_FAILED` for the broken parent, so the program
recovered that and called the loop again. The job then hung with no error, 3 times in 3.

**Cause.** That the member's body had ended well was known only within one call. In the second, the others waited for it to leave its loop, and it saw no reason to.

**Fix.** The loop remembers that until its next restore.

**Test.** `checkpoint.LoopsOfAChild`, also for a program that recovers the child itself.

**Cost.** None.
