# A sync passed for a barrier

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `sync-passes-for-barrier`: a barrier returned before another member's data had landed, because that member had called `halyard_sync`.

**Cause.** Both were the same kind of call in the comparison.

**Fix.** The barrier has a kind of its own.

**Test.** `collective.Barrier.IsNotMetByASync`.

**Cost.** None.
