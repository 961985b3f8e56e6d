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

## The second fix

**Found by** testers who tried to break the first. Each case needs groups with the same list and tag whose lives overlap.

| When | It showed as |
|---|---|
| A replacement skipped a destroyed group | A recovery that hung, or ended with a false `HALYARD_MISMATCH` |
| And threads recovered two later ones at once | One member's first was paired with another's second, and a sum was wrong with `HALYARD_OK`. |
| The group was the child of a destroyed one whose id differed | The hang, or with threads the wrong sum |
| The survivors held a newer, temporary group | A false `HALYARD_MISMATCH`, from an earlier check against the wrong sum |

**Fix** (`collective/like_groups.h`).

- A replacement takes a higher ordinal too, if it has as many older and newer groups as the member that published it. The child of a parent that was destroyed unopened takes a higher name in the same way.
- Each process counts the like groups that it has made. With the number of newer ones, that shows whether a recovery could have met another group's.
- If so, and every member has one thread, apart from any that sleep until it wakes them, they mean the same group, since they must recover their groups in the same order. They are refused only if both numbers show a mistake.
- With threads, they compare again for up to 5 s, while the other threads' recoveries renumber the groups. If the doubt lasts, all get `HALYARD_MISMATCH`, and so does a like group's recovery that has met nobody for 5 s.
- A group can now be renumbered while another thread recovers it. The round of its former id is superseded, so that its messages do not reach the group that has the id next.

**An attempt that failed.** At first a replacement took an ordinal whenever the numbers of older and newer groups agreed. A random program then paired wrongly: the replacement still had an older group, and the survivors a newer one.

A tester then found that an idle OpenMP pool was enough for the error, since every thread counted. Now only those count that could run, which still includes one that spins or has a timer.

**Tests.** `collective.LikeGroups.*`, `collective.Alone.TheChildOfADestroyedParentRecovers`, and the three `collective.Replacement.*` that were known bugs. Of 1,200 random programs with up to six like groups, which members destroy at
different times, skip, hold, and recover in order or by threads, 51 gave a wrong sum before and 212 an error. Now none gives a wrong sum, and 55 an error. None of them kept a last group that others had destroyed.

**Cost.** 48 more bytes in a recovery's first all-reduce, and 8 in a creation's. 5 of those programs used to succeed, and now get the error. Each has threads, and survivors that come to the recovery with a
temporary like group, which the rules tell them to destroy first. Its calls are those of a program whose replacement has skipped a group, up to the moment of the pairing.

## What remains

**It stayed open.** Only for a replacement that skips a group, though it is told to repeat them all. A tag for each group avoids it.

**It also keeps a later one, which the survivors have destroyed.** Threads can then still pair two groups wrongly (`known_bug.skipped_and_kept_groups`). No fix is possible. The survivors make four like groups, destroy the first and the
last, and recover the second. The replacement makes three, and recovers its second. If it has skipped the first, that is another group, and the threads that would show it may be late by any time. If it has left out the last, and destroys the
first later, it is the same group, and the program keeps every rule. So the recovery must succeed.

**Or a survivor still holds the skipped group, or a temporary one.** The recovery may then end with `HALYARD_MISMATCH`, or wait while any rank is running. The members differ in both their ordinals and their positions, so nothing is left to match them by.

**Removed** by [deleting recovery in place](../deleting-recovery-in-place.md). Every group is now made by all its members, who agree on its id. `collective.LikeGroups.*` is the test.
