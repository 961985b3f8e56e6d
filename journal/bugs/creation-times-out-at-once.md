# A group's creation timed out at once, after one that had timed out

**Found by** [the audit](../audit-record.md). Twelve ranks timed out over a tag. One then called with the others' tag, and timed out within 0.03 s.

**Cause.** A member that times out ends the attempt by gossip. A call that began while that news was on its way joined the old attempt, and was ended with it.

**Fix.** A call that hears such news in its first 2 s joins the next attempt, and keeps its deadline. Nothing orders the call and the timeout, and joining is always safe, since it is what a later call would have done.
We weighed letting every member keep its own deadline, with no threshold. But a job in which all ranks wait would then need one search for a standstill, of 10 s, for each member.

**Tests.** `NewGroup.IsNotEndedAtOnceByAnEarlierCallsTimeout` failed without it. The three tests of members that disagree had allowed a second try, and now allow none.

**Cost.** A member that comes in the last 2 s of an attempt is told later than the others. News that takes over 2 s still ends a call early.
