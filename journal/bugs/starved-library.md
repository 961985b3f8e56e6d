# A library that gets no processor time is waited for

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open,** in part. This is what is left of K81 and K93, after [a blocked](blocked-library.md) and [a stuck](stuck-library.md) thread. If a rank's failure detector runs and its other threads are runnable but never run,
a peer's call waits for `HALYARD_STARTUP_TIMEOUT`.

**Fixed: the rank was lost.** If such a thread had the agent's lock when a verdict came, the detector queued for the lock and sent no heartbeats. It still queues, since its priority there [keeps answers in time](../late-answers.md)
on an overloaded core, but takes a turn of the protocol every 20 ms meanwhile. In those turns it does not say that it has fenced anyone. `Stuck.ARankThatIsStarvedWithTheLockSurvivesAnothersExit` and
`FailureDetector.ThatCarriesOnInsideAVerdict*` show it. The cost: a replacement waits for such a rank, as it does for a blocked one. The detector still shares a few locks that are held for under a microsecond, such as that of its inbox.

**Why the late answer stays.** A peer that is busy has not failed, and such a rank is only busy: it answers as soon as it is given a core. `Stall.OfAFirstContactIsNoFailureWhenThePeerIsOnlyStarved` demands that one which is
starved for 4 s survives, and for its first 3 s it cannot be told from one that is starved for ever. So no rule can pass both tests. A thread that has had the processor, or sleeps, can be told apart, and is.

**Test.** `known_bug.starved_library`. It is skipped where tracing is not allowed.

**Weighed again** with restarts: an agent that has not run for 2 s could count as paused. That fails the test above of a rank that is starved for 4 s, and a false verdict now restarts every rank. So it was not done.
The control is `Stall.OfAPeerThatStaysStarvedIsAnsweredAtTheStartUpTimeout`.

**An attempt.** With no sign of congestion, an acknowledgement that was overdue counted as a stall even if the peer's kernel answered its pings. The known bug's test then passed, and so did the tests of cuts.
The test of a rank that is starved for 4 s failed, as foreseen. It was not kept.
