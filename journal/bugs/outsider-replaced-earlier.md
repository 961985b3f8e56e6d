# A replacement could not reach a rank that was replaced before it

**Found by** a tester of the core.

**How it showed.** Rank 0 was replaced, and the world recovered. Then rank 3 was replaced, and only its pair recovered. Rank 2's gets reached rank 0, and rank 3's failed for ever with `HALYARD_PEER_FAILED`.

**Cause.** A replacement learns of every earlier failure, and a recovery acknowledges only those of the group's members.

**Fix.** In a recovery with a new member, the older ones say which replacements outside the group they all reach. The new one acknowledges those whose predecessors it never knew.

**Open.** In part: a group with no survivor has nobody to ask. To acknowledge such ranks unasked is not safe: nothing shows that they have finished their set-up, so a put could land before it. Recover a group that holds both.

**Tests.** `collective.Outsider.ThatWasReplacedEarlierIsReachedByAReplacement`. The known bug `outsider_with_no_survivor`.

**Cost.** One more word in a recovery's first all-reduce. In the case above, one more all-reduce, of 8 bytes for each rank of the job.
