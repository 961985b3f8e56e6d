# A creation waited for a member that had finalized

**Found by:** not recorded.

**How it showed.** `halyard_group_create` waited for `HALYARD_STARTUP_TIMEOUT` for a member that was in `halyard_finalize`. A program that called again, as `group.h` invites it to, hung for ever.

**Cause.** Such a member was taken for a late one.

**Fix.** After 2.5 s the creation's first round asks who is finalizing. If a member is, the attempt ends at once. The status is still `HALYARD_TIMED_OUT`, which is what members with different lists are promised, whichever of them
gives up first. A further attempt gets `HALYARD_MISMATCH`.

**Test.** `collective.NewGroup.WithAMemberThatFinalizesEndsAndCannotBeRetriedForEver`.

**Cost.** If a creation waits that long while some rank finalizes, each finalizing rank gossips once.
