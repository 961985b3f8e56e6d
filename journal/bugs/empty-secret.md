# The secret could silently be empty

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `empty-secret-without-proc`: with no `/proc`, another user proved the empty secret and was handed the heap. A wrapper that dropped `HALYARD_SECRET` had the same effect.

**Cause.** Every rank, rank 0 too, read the new secret through `/proc`, and a failed read gave an empty string. A rank under `halyard run` never looked at its own.

**Fix.** Rank 0 keeps the secret that it makes, so a job of one runs without `/proc`. A rank that cannot read it takes a random one, so that the exchange tells every rank to set `HALYARD_SECRET`.
Failing at once would have left the others waiting. Under `halyard run` a missing secret is `HALYARD_BAD_SETTING`.

**Tests.** `launch.Alone`: `test_a_wrapper_that_drops_the_secret_is_refused`. `launch.OpenMpi` and `launch.Mpich`: `test_ranks_that_cannot_read_rank_0s_secret_do_not_run_without_one`.

**Cost.** Those two kinds of job, which ran unprotected, now do not start.
