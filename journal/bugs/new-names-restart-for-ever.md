# A job whose checkpoints get new names restarts for ever

**Found by** a model tester of 3db911ab's Python package, with `devito-job-with-an-error-restarts-for-ever`.

**How it shows.** A Devito job has an unseeded model, and fails after its run. Under `--restarts 1` it never gives up.

**Cause.** Each incarnation's run has other inputs, and so another name. Its saves count as progress, which starts the count of restarts afresh.

**Open.** No fix was built. A sweep that skips its finished shots, and fails once after each, makes the same calls with the same statuses, and is promised its restarts. Only the program knows which of the two it is.
`known_bug.python.FailingAgainUnderNewNames` shows it without Devito, and `python.FailingAgain` is its control.
