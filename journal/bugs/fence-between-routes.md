# A direct signal passed a fence

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `fence-lost-between-routes` a long put to registered memory went through a socket, and the signal after the fence was a direct store.
While another thread met a third rank's failure, the signal came first.

**Cause.** A route stops checking for frames once its link has nothing unfinished, and `Link::unfinished` did not count queued operations. The window is
empty, with the rest of a put still queued, between an acknowledgement and the next service. A poll stops just there when a thread that reports a failure wants the lock.

**Fix.** `Link::unfinished` counts the queue. It costs nothing.

**Test.** `InterruptedPoll.LeavesNoQueuedPutHiddenFromAFence`.
