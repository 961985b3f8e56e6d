# A thread that blocked with the agent's lock cost the wrong rank

**Found by** the review of `1ca4a8b`, which wrote the script.

The thread waited for a page of a mapped file. When another rank crashed, the detector waited for the lock too, sent no heartbeats, and its rank was lost (`detector-waits-for-lock`, K93).
A peer's get from such a rank waited 60 s, and then the peer was evicted (`stuck-library-answered-after-60s`, K81).

**Fix.** The lock says which thread holds it. While the kernel shows that thread asleep, the detector puts its events off and goes on with heartbeats. A process whose acknowledgement is 2 s overdue is
reminded by datagram. If its lock has been blocked for about as long, it excludes itself as paused. A blocked rank that nobody waits for survives, as before.

**Tests.** `agent.blocked`.

**Cost.** Two stores for each hold of the lock. A rank that blocks for over 2 s while a peer's data waits is now lost, where the peer used to wait. A replacement waits for a blocked rank to fence its predecessor.

[Other ways to be stuck](stuck-library.md) were mended later.

**Not changed.** A holder that is runnable and gets no processor time is busy and not failed. A peer [still waits](starved-library.md) for the start-up timeout. No reminder is sent on a congested network.
