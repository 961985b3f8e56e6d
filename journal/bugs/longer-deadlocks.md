# Deadlocks of three calls, through a wait for a word, or among several threads hung

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** Three ranks that each wait in a barrier with the next, in three groups, waited for ever. So did a rank that waits for the signal of one that is in a barrier with it, two ranks in different
halo objects, and any deadlock in a process with a second thread, even an idle one. They are what remained of K67 after [deadlocks of two calls](deadlocks-between-calls.md).

**Cause.** Only a process that knew both calls could find a deadlock, and a wait for a word does not say who is to write it.

**Fix.** Nobody follows the chain. Sooner or later a deadlock stops the whole job, if only in `halyard_finalize`, and that can be known (`collective/standstill.h`). A collective call, a recovery or an exchange that
has waited for 10 s sends a token twice round the ranks, by gossip. A process passes it on only if its writes have landed, and each of its threads is in a long wait with no timeout, or is asleep on a futex that
only another of its threads can wake. If nothing has moved between the laps, those calls return `HALYARD_MISMATCH`. The count of a process's threads, which could be wrong while threads came and went, is now checked
against the kernel's.

**Tests.** `collective.Standstill.*` and `collective.OneThread.ACycleOfThreeBarriersIsAMismatch`. `collective.Standstill/Seeming.*` guard the other side: a thread that sleeps, a timeout and a signal's handler.

**Cost.** While a call has waited for over 10 s, a few updates of gossip a second, until the token comes to a rank that is at work. The answer takes about a third of a second for each rank, so over 20 minutes with 4,096.

**Rejected, on paper.** One topic for each call lets anyone follow a chain, but several members can hold up one call. A flag from every rank would be quicker, and would flood any large job that merely pauses for 10 s.

[Some deadlocks cannot be known](deadlocks-that-cannot-be-known.md).
