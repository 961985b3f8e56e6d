# A process that woke after its verdict applied a dead incarnation's signals

**Found by** the review of `1ca4a8b`, which wrote the script.

Its wait returned OK, 2 s after the sender had been replaced (`write-after-replacement`). The small side of a cut did the same with no pause.

**Cause.** Only the detector's thread knew that the process was out, and it could be the last to run. And a replacement waited for no process that had a verdict.

**Fix.** The detector publishes until when the process may act. The event loop looks at that before each socket, and a wait or test before it succeeds. A replacement starts only when every process has fenced its
predecessor or [has stopped](one-side.md). A thread that is stopped between that look and its read can still take what one socket holds; no wait then succeeds. Calls that do not wait [look too](direct-calls-after-the-lease.md).

**Tests.** `agent.lease`, and the simulator's judge of One side.

**Cost.** One read of the coarse clock for each wait and each socket event.
