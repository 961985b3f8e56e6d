# `HALYARD_SAME_WORK` was forgotten by a loop that did not save

**Found by** model testers of the fixes to 3db911ab, whose parts were the clients and the tools. The scripts are `same-work-once-is-not-enough-for-a-finished-loop` and `same-work-once-is-not-enough-for-a-survey`.

**How it showed.** After a job with that setting, the next job without it was refused by each loop that had finished, and each task that was still waiting.

**Cause.** Only a save recorded the new command.

**Fix.** When the setting lets one command follow another, the directory gets an empty file `same-work-EARLIER-LATER`. It holds for every object there, and such pairs chain.
Each local disk keeps its own, and the planner goes by those of all. Saving again at the restore was rejected, since it would not reach a task that waits.

The pair was at first noted before the restore, so a mistaken job that was then refused still left it. Now the members must have accepted the checkpoint.

**Test.** `checkpoint.SameWork`.

**Cost.** A file for each pair. Nothing is learnt of a command that did not resume in that job, so tasks whose wrapper gives each its own arguments need the setting until each has begun. A case of that test shows it. To spread one pair's difference over other commands would be a guess, and the refusal names the cure.
