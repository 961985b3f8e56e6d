# A group that one member refused to make was taken for its next

**Found by:** not recorded. A developer who read the code found three of the first fix's four gaps.

**Removed** by [making a detected mistake final](../final-mistakes.md). `collective.LeftOut.ACreationShiftsNoLaterOne` shows it. The rest of this page tells how it stood before.

**How it showed.** One member's `halyard_group_create` was refused, and it went on. Its next group of that list and tag met the others' first, and a broadcast on it returned
`HALYARD_OK` with the data of the turn before.

**Cause.** The refusal left no trace, and a member may repeat a refused creation alone.

**Fix.** A thread that makes a collective call on the group that it did not get has gone on. So a refusal is noted by its tag, and counts as *used* at the thread's next call whose handle names nothing
(`collective/refused_creations.h`). If any member of a new group has used one, they compare their counts. One that has used a refusal which another never had is a group away, unless all have used as many.
Then all get `HALYARD_MISMATCH`, and nobody has the group. Python passes its own refusals on.

- The refused list may be no list at all, so the refusal counts against every list with that tag, until a creation finds its members level. A refusal can still be used after that, if the new handle went to another variable.
- The counts start from the latest recovery that all the new members took part in. They compare that too, and count everything if it differs.
- A replacement may repeat after a recovery what the others were refused before it. So it is a group away only if its whole count says so too.

**The first fix** compared only the number of used refusals with the others' number of all, and let any recovery forget the used ones. That left four gaps. A refusal by every member hid one later miss.
A member that was behind was forgiven by recovering a group of its own. And a creation of another list with the same tag took the refusal away, both if it succeeded and if it found the mismatch.

**Attempts that failed.** Forgetting every refusal at a recovery failed a correct program, whose replacement repeats a refused creation after the recovery. Comparing only the used refusals would fail a program in which
every member is refused and only some go on to a call on that group.

**Tests.** `collective.LeftOut.*Creation*`, and one in `tests/python/agreement_test.py`.

**Cost.** 8 more bytes in the creation's first round, and up to four more rounds once a member has used a refused group. A few words for each tag that was refused, and for each list that was recovered.
These programs now get the mismatch, since one that is a group away makes the same calls. In each a member makes a collective call with a bad handle after a refusal, and:

- it then recovers a group that lacks some of the members, and repeats the creation alone;
- or the others were refused less often, and made no such call;
- or it had repeated the creation, into another variable, before that call.

## What remains, and why no fix is possible

The member skips all its work on the refused group, or leaves its handle null, which names `HALYARD_WORLD`, and makes the next with the same list and tag. Its calls are then those of a member that repeats the creation: a refused one, and a valid one. A creation has no data that could
differ. The repeat must succeed, so the other does too. The others' last creation then times out. A tag of its own for each group avoids it. `known_bug.refused_creation` shows it.
The library cannot store a bad handle in place of the null one: a program may mean to fall back on the world, or to destroy the group only if its handle is set.

A member that does use the group is let through only where all the members make the calls of a program that has stayed level, and that must go on working:

| The calls | The level program |
|---|---|
| Every member of its next list with that tag has had as many refusals, or has used as many | All were refused the same group, and gave it up. |
| The members have since recovered a group that has them all | They start afresh. |
| It is a replacement, and has had no more refusals than the others have had in all | It repeats what they did before the failure. |
