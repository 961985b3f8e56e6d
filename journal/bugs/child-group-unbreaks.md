# A child group became usable again without a recovery

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `child-group-unbreaks-with-stale-data`: after its parent was destroyed and made again, a sum on the child took a number from before the failure.

**Cause.** The child was broken only while its parent was, or had another round. A new group with the parent's id is whole, in the same round.

**Fix.** A group counts how often it has gone from broken to usable, and a child is broken until it has been opened at its parent's present count.
For the same reason, the leftovers of a child's interrupted creation were taken for the next one's. Those messages, and a halo object's, are now tagged with a nonce that each opening of the group renews.

**Test.** `collective.Child.StaysBrokenWhenItsParentIsMadeAgain` and `collective.Child.IsMadeAfreshWithinAParentThatWasMadeAgain`.

**Cost.** None.
