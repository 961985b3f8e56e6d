# Waits that listed their neighbours hung a recovery

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `neighbour-wait-hangs-recovery`: in a ring, one rank crashed and its neighbours entered `halyard_recover`. The ranks two hops away waited for ever.

**Cause.** A wait with a list looked only for verdicts on those ranks. Nothing told it that one of them was waiting for it.

**Fix.** A listed wait that has been unsatisfied for 1 s in a broken group asks by gossip who is recovering it, and those who are answer (`collective/peer_states.h`). The first waiter
to find a listed rank among them says so, which ends every such wait in the group. Repeated tests and short waits of one condition count as one long wait (`api/retries.h`).
The first version timed those by the group, and so failed two ranks whose polls were all being answered (`collective.Listed.PollsThatAreAnsweredGoOnBesideARecovery`).

**Test.** `collective.Listed/Ring.*`, for waits, short waits and tests. `collective.Listed.AWaitForAMemberThatIsNotRecoveringGoesOn` guards the other side.

**Cost.** Such a program's recovery begins about 1.5 s later than one whose waits name the group. A wait reads the clock once more, and one that has lasted 1 s wakes four times a second.

**Rejected, on paper.** Failing every listed wait as soon as a recovery is requested would stop survivors from signalling each other first, which `Recover.FailsAtASecondFailure` does.
Passing the news from neighbour to neighbour takes 2,048 hops in a ring of 4,096, and an update from every rank. Waiting until all listed ranks recover never ends in a ring.
