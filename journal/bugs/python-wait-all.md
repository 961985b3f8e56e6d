# Python's wait_all forgot what it had seen

**Found by** the review of `1ca4a8b`, which wrote the script.

A condition that held for a while and then stopped was forgotten, and the call never returned (`python-wait-all-forgets`).

**Cause.** The binding waits in slices of 0.1 s, so that Ctrl-C is answered, and each slice began afresh.

**Fix.** It waits for any of the remaining conditions, and drops each one that it sees. That costs one call into the library for each condition.

**Test.** `test_a_wait_for_all_remembers_a_condition_that_has_held`, in `python.agreement`.
