# A notice just after `halyard_finalize` failed the job

**Found by** a tester of the launchers.

**How it showed.** In a job with restarts, the ranks wrote their results after `halyard_finalize`. `SIGTERM` to one launcher was passed on at once, so one result was never written and the others exited with 1.
A notice that came a moment before the call let them finish.

**Cause.** The launcher took a signal for a notice only while the ranks could move.

**Fix.** Ranks that have finalized have the 25 s of the notice in which to exit, whenever it comes.

**Test.** `moves.NoticeAfterFinalize`, which failed without the fix.

**Cost.** `SIGTERM` takes 25 s longer to end such ranks if they do not exit. A second signal still kills them at once.
