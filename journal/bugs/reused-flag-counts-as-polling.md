# A flag that is cleared and set again counts as polling in vain

**Found by** a model tester of the core, with `reused-flag-counts-as-polling`. It breaks Apart. **Open,** and no fix was tried.

**How it shows.** In a job without restarts, another group's rank crashes. Pairs pass a flag to and fro: one sets it to 1, and the other tests and clears it.
After five times `HALYARD_GRACE`, the slower rank is told that it may have been polling for the lost one, and leaves. It did so in 4 of 4 runs.

**Cause.** [The limit on polling](group-polls-for-ever.md) counts a test as news only if its value has changed, or an earlier one was not satisfied. This rank always finds 1.
A rank that tests a stuck flag for ever makes the same tests, with the same results.

**What to do.** Count the flag up, or wait for it in place of testing it.

**Test.** `known_bug.groups.ReusedFlag`. Its control leaves the crash out.
