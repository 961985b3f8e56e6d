# A library that gets no processor time is waited for

**Found by** the developers, who had listed it by `1ca4a8b`.

This is what is left of K81 and K93, after [a blocked](blocked-library.md) and [a stuck](stuck-library.md) thread. If a rank's failure detector runs and its other threads are runnable but never run,
a peer's call waited for `HALYARD_STARTUP_TIMEOUT`. A model that read 37323776 listed it as K84.

**Fixed: the rank was lost.** If such a thread had the agent's lock when a verdict came, the detector queued for the lock and sent no heartbeats. It still queues, since its priority there [keeps answers in time](../late-answers.md)
on an overloaded core, but takes a turn of the protocol every 20 ms meanwhile. In those turns it does not say that it has fenced anyone. `Stuck.ARankThatIsStarvedWithTheLockSurvivesAnothersExit` and
`FailureDetector.ThatCarriesOnInsideAVerdict*` show it. The cost: a replacement waits for such a rank, as it does for a blocked one. The detector still shares a few locks that are held for under a microsecond, such as that of its inbox.

**Why the late answer stayed for so long.** A test demanded that a rank which is starved for 4 s survives, as one that is only busy. For its first 3 s it cannot be told from one that is starved for ever, so no rule could pass that test and answer in time.
An early attempt counted any overdue acknowledgement as a stall, and failed that test. But the promise is of 3 s, and only a pause of 1.5 s is excused. Threads that do not run have paused, whatever the detector's does.

**Fixed: the answer.** The detector watches a count of the event loop's turns, which rises at least twice a second. If it stands for 2.1 s, and no thread that holds the loop's lock has run either, the process counts as [blocked](blocked-library.md):
it excludes itself as soon as a peer says that it has waited for 2 s. So the starved rank judges itself, a slow link plays no part, and one for which nobody waits stays.

**Tests.** `Stall.OfAPeerThatStaysStarvedIsAnsweredInThreeSeconds`, which was the expected failure. `Stall.OfAFirstContactIsNoFailureWhenThePeerIsOnlyBrieflyStarved` starves one for 1.5 s, where it was 4 s. Both are skipped where tracing is not allowed.

**Cost.** One addition at each turn of the background thread. A rank whose library gets no processor time for over 2 s while a peer waits has now failed.
