# `HALYARD_SAME_WORK` is forgotten by a loop that does not save

**Found by** model testers of the fixes to 3db911ab, whose parts were the clients and the tools. The scripts are `same-work-once-is-not-enough-for-a-finished-loop` and `same-work-once-is-not-enough-for-a-survey`.

**Open.** After a job with that setting, the next job without it is refused by each loop that had finished, and each task that was still waiting. Nothing is lost, and the setting cures it again.

**Cause.** Only a save records the new command.

**Not yet tried.** A loop could save again what it has restored. That would not reach a task that waits, for which the survey's list would have to name the former commands.
The refusal and the manual no longer say that once is enough.

**Test.** `known_bug.checkpoint.SameWorkIsForgotten`, with `checkpoint.ControlsOfOpenBugs`.
