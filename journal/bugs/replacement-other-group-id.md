# A replacement numbered a group differently

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `replacement-other-group-id`: members had destroyed an earlier group of the same list and tag at different times, and the recovery of the later one never ended.

**Cause.** Members take the highest of their free ordinals. A replacement makes the group alone, and took its own.

**Fix.** When the agreed ordinal is not a member's own, that is published by gossip, where its replacement finds it. Publishing it from the member alone failed: a crash just after the creation beat the gossip. So its partners in the tree publish it too.

**Test.** `collective.Replacement.NumbersAGroupAsItsPredecessorAgreedTo`.

**Cost.** One more message each way on each edge of the tree, when a group is made.
