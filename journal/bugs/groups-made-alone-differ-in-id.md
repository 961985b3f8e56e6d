# Members that made a group alone gave it different ids

**Found by** a tester of the core, in the fix of [a replacement's numbering](replacement-other-group-id.md).

**How it showed.** Two groups in turn had the same list and tag. One member destroyed the first after making the second, and the others before. A rank died between the two creations. The second group's recovery then
waited, and ended after 11 s with a false `HALYARD_MISMATCH`, or never if any rank was running.

**Cause.** Each member takes its lowest free ordinal, and they agree on the highest. After a failure they make the group alone, and agreed on nothing.

**Fix.** A recovery that has waited for a second publishes its group's ordinal, if that is not 0. A member takes a higher one only for a group that it made alone after destroying one of that name, and has never opened.
Its newer groups of that name make way, and their children's ids follow (`Groups::find_higher_ordinal`). The members know that they mean the same group by how many newer ones they have.

**Attempts that failed, on paper.** Counting all the creations of a name needs no agreement, but a replacement may skip groups that its predecessor destroyed. Waiting for the survivors in the creation would deadlock with one that is in a recovery already.

**Tests.** `collective.Alone.GroupsRecoverThough*`.

**Cost.** Such a recovery takes a second longer.

## What remains

**Open.** A tester who tried to break the fix found these. Each needs groups with the same list and tag whose lives overlap, and a tag for each avoids them. The recovery ends with a false `HALYARD_MISMATCH`, or hangs while any rank is running.

| When | Left to try |
|---|---|
| Two such groups are made alone, and are recovered at once by two threads, or the newer first. At once, one member's first was paired with another's second, and sums were wrong. A recovery now compares how many newer groups its members have, and refuses that (`collective.Alone.AGroupIsNotRecoveredWithAnothersNext`). | Renumbering there, in place of the error |
| That comparison refuses a correct program, which used to recover: the survivors hold a newer, temporary group that the replacement never makes (`known_bug.like_groups_refused`). It was kept, since the wrong sum is worse. | Counting only the newer groups that were made alone would let a wrong pairing through again, if the survivors had opened both. |
| The group is the child of one whose id differs, and which has been destroyed (`known_bug.child_ids_differ`) | Naming a child after its parent's name, and not its id |
| A replacement skips the earlier group (`known_bug.group_ids_differ`). With two later groups, recovered by two threads, the comparison does not cover it, so they are paired wrongly, and a sum is wrong with `HALYARD_OK` (`known_bug.groups_paired_wrongly`). | Letting every replacement take a higher ordinal. One whose other thread has yet to make the newer group would then take that one's. |
