# `halyard why` was certain of a deadlock among waits with timeouts

**Found by** a tester of the operator's tools.

**How it showed.** Two ranks each waited up to 3 s for optional news from the other. `halyard why` exited with 3, and the job then ended well.

**Cause.** The status page did not say that a wait has a timeout, and a poll counted as a wait.

**Fix.** It does now, and a circle with either in it is only probably a deadlock.

**Test.** `test_a_circle_of_waits_with_timeouts_is_no_certain_deadlock`, in `tests/inspect/live_test.py`.

**Cost.** One byte of the page has a new meaning. A program that retries such waits for ever, as Python's blocking wait does, no longer gives the status 3.
