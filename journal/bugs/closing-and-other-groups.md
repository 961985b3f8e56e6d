# Groups that had lost nobody were not told of a restart, and were ended without one

**Found by** the fault tests, when they were ported to restarts.

**How it showed.** Under `--restarts`, ranks that were to call `halyard_rejoin` worked on in their own group, and held the restart up. Without it, such a group's next save failed.

**Cause.** Only checkpoint calls looked at the closing. And without restarts the first failure ends the record, so the store refuses every later save.

**Fix.** A closed incarnation breaks every group, and fails every wait. Without restarts, a group whose save is refused goes on with a warning, and saves only to its `directory`.

**Tests.** `faults.one_host`, `faults.own_faults` and `faults.groups_apart`.
