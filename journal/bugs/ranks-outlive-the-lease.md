# Ranks ran beside the next incarnation

**Found by** a model tester of 3db911ab, whose part was the launcher, and another whose part was resumption. Scripts: `stopped-launchers-ranks-write-beside-the-next-incarnation`, `cut-off-ranks-run-beside-the-next-incarnation`.

**How it showed.** While only its launcher was stopped, a rank 0 that had finalized wrote its result beside the next one. With `HALYARD_FAILURE_TIMEOUT=off`, a rank that was cut off ran on for good.

**Cause.** Only the launcher's loop enforced the lease. And working ranks were excused from it, as their detector would stop them, even where it was switched off.

**Fix.** The guard process enforces the lease too. It looks at the reports that the launcher has not read, so ranks that are still watched outlive a stopped launcher as before. With the timeout off, no rank is excused.

**Test.** `launch.StoppedLauncher` and `spares.CutWithNoFailureTimeout`.

**Cost.** The guard wakes every 2 s, and has one more descriptor for each rank. If it is stopped with the launcher while the ranks run, nothing enforces the lease.
