# A replacement waited for ever after the others had left

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `replacement-hangs-after-job-left` and `replacement-hangs-in-finalize`, and about 1 in 1,000 short jobs with a kill.

**Cause.** The first verdict that a rank has left ends membership, so no other follows. A recovery looked for it only among its group's members, and the wait for acknowledgements did not look at all.

**Fix.** That verdict, on any rank, ends every wait of a recovery and of `halyard_finalize` (`first_to_leave`).

**Test.** In `tests/collective/unit`: `Recovery.EndsWhenARankOfAnotherGroupHasLeft` and `Finalize.StopsWaitingForAcknowledgementsWhenARankHasLeft`.

**Cost.** None.
