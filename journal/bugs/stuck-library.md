# A thread that was stuck inside a call held up its peers for 60 s

**Found by** the developers, who had listed it by `1ca4a8b`.

By reading: two more cases of K81, after [a blocked holder of the lock](blocked-library.md). Heartbeats passed, so a peer's get or quiet waited for the start-up timeout, and then the peer could be the one evicted.

- A waiting thread leads the event loop, and no other thread ran it meanwhile. If a signal handler held that thread up, nothing landed, which broke Progress too.
- A thread that had the agent's lock and spun did not count as blocked.

**Fix.** The background thread looks twice a second whether the leader has left events waiting since its last look, and then polls in its place. That costs nobody a rank. A holder that has *run* for 2 s
in one hold counts as a blocked one does: its process excludes itself if a peer is waiting.

**Tests.** `Stuck.ALeaderInASignalHandlerHoldsUpNobody` and `Stuck.ARankThatSpinsWithTheLockIsTheOneThatFails`. Three `Stall` tests used such a handler to stand for a starved library,
and now stop the background thread as well.

**Cost.** Two more wake-ups a second in each process. [A library that only gets no processor time](starved-library.md) is left.
