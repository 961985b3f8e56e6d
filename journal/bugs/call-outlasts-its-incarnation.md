# A call on a living rank outlasted its incarnation

**Found by** a model tester of the fixes to 3db911ab (the core), with `survivor-behind-a-relay-is-not-told`. It broke Told.

**How it showed.** A rank made fetching atomics across a relayed cut, and a third rank was killed. The atomic's target got its error and exited. The atomic blocked until the launcher killed its caller.

**Cause.** No rank was left to carry the news of that exit round the cut. Waits for words looked whether the incarnation had been closed. Waits for a reply, for room, for a path or in a quiet did not.

**Fix.** All waits sleep in `Waiter`. One that is still there 0.5 s after the closing makes its process resign, with the first failure as the reason.
That drops the links, and so frees the caller's buffers. The process may still rejoin.

Dropping the links in silence was rejected: a peer with unfinished puts would have reported a cut between two healthy hosts.

**Test.** `collective.Restart/Closing.EndsACallThatWaitsForALivingRank`, for an atomic, a get, a put and a quiet.

**Cost.** None before a failure. After such a call, `halyard_is_out` says yes, and the process's unfinished puts may never land.
