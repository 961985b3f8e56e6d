# A fenced writer could strand a sleeper

**Found by** the developers, who had listed it by `1ca4a8b`.

**How it showed.** By reading (K18). A writer marks a sleeper as woken and then makes the system call. If it dies in between, the verdict on it wakes everyone.
But one that has had its verdict already, and runs on, gets no second.

**Fix.** A writer wakes nobody once its guard is closed. It may have been stopped just after that look, so once a writer that may still run has been revoked,
the owner's threads use timed sleeps, as they do beside a raw pointer. Waking inside the guard would have got more paused writers killed.

**Tests.** `SharedSegment.HasNoSleeperMarkedAsWokenByARevokedWriter`, which fails if the look at the guard is taken out, and `.MakesTimedSleepsOnceARevokedWriterMayStillRun`.

**Cost.** After such a verdict, a sleeping thread wakes by itself every 0.5 to 50 ms.
