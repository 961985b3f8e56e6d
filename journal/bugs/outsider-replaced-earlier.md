# A replacement could not reach a rank that was replaced before it

**Found by** a tester of the core.

**How it showed.** Rank 0 was replaced, and the world recovered. Then rank 3 was replaced, and only its pair recovered. Rank 2's gets reached rank 0, and rank 3's failed for ever with `HALYARD_PEER_FAILED`.

**Cause.** A replacement learns of every earlier failure, and a recovery acknowledges only those of the group's members.

**Fix.** In a recovery with a new member, the older ones say which replacements outside the group they all reach. The new one acknowledges those whose predecessors it never knew.

A group with no survivor has nobody to ask, and to acknowledge every earlier replacement is not safe: one may not have finished its set-up, or may never have been given its data. So a replacement also publishes each list of ranks
with which it has recovered. A later one acknowledges it if it has made a group of that list, since its predecessor then reached it.

**Tests.** `collective.Outsider.ThatWasReplacedEarlierIsReachedBy*`.

**Cost.** One more word in a recovery's first all-reduce. In the case above, one more all-reduce, of 8 bytes for each rank of the job. One broadcast from each replacement for each list that it recovers.
