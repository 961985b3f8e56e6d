# A first put to a rank in a debugger timed out

**Found by** a model tester of the fixes to 3db911ab, with `first-put-to-a-debugged-rank-times-out`. That script was not kept, so the test was written from its description.

**Cause.** The first transfer to a rank of the same host asks it for its heap. That request had the start-up timeout, even with `HALYARD_FAILURE_TIMEOUT=off`.

**Fix.** With no failure timeout, a transfer has no deadline. `halyard_connect` and the set-up calls keep theirs.

**Test.** `agent.debugged`.

**Cost.** None.
