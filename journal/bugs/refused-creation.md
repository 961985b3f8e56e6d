# A group that one member refused to make was taken for its next

**Found by:** not recorded.

**Open.** In part: what no design can fix, and one case after a recovery. One member's `halyard_group_create` was refused, and it went on. Its next group of that list and tag met the others' first, and a broadcast on it returned
`HALYARD_OK` with the data of the turn before.

**Cause.** The refusal left no trace, and a member may repeat a refused creation alone.

**Fix.** A thread that makes a collective call on the group that it did not get has gone on. So a refusal is noted by its tag, and counts as missed at the thread's next call whose handle names nothing
(`collective/refused_creations.h`). The members compare their bounds in the creation's first round, as [neighbours do](refused-exchange.md). If one is behind, all get `HALYARD_MISMATCH`, and nobody has the group.
The refused list may be no list at all, so the refusal counts against the member's next list with that tag. So it stays for that list and tag, since the member stays behind, until it has recovered a group. Python passes its own refusals on.

A recovery of the world forgets every refusal, since one that was kept would hide a later miss. That of a smaller group cannot, as other ranks may still count theirs. Nor can one in a job that has
replaced a rank: clearing them there failed a correct program, whose replacement repeats a refused creation after the recovery. So in those two cases a refusal by every member still hides one later miss with its tag
(`known_bug.hidden_refused_creation`). Comparing the counts in the recovery is left to try.

**Tests.** `collective.LeftOut.ACreation*`, and one in `tests/python/agreement_test.py`.

**Cost.** 16 more bytes in that round, and a few words for each tag that was refused.

## What remains, and why no fix is possible

The member skips all its work on the refused group, or leaves its handle null, which names `HALYARD_WORLD`, and makes the next with the same list and tag. Its calls are then those of a member that repeats the creation: a refused one, and a valid one. A creation has no data that could
differ. The repeat must succeed, so the other does too. The others' last creation then times out. A tag of its own for each group avoids it. `known_bug.refused_creation` shows it.
