# Without restarts, a group that polled for a lost rank ran for ever

**Found by** a model tester of [the fix that spares healthy groups](grace-kills-a-healthy-group.md), which caused it. The hang is **fixed.** What that costs Apart is **open.**

**Cause.** Every call that succeeded began a rank's grace again. So a group that repeated its own barrier until a lost rank set a flag was never ended.
Nor was a pair in `run.py --relays cut-pair` that a relay had saved, since that program has no last step.

**Fix.** Five graces after a process has first seen that its job has failed, it leaves the job. Its calls fail, name the lost rank, and say to raise `HALYARD_GRACE`. If it ignores that, it is killed one grace later.

**Why no rule ends only the groups that poll.** The flag can be read by a plain load, or be a counter that is fetched from a living rank. A group that will stop at step *n* and one that waits for that flag make the same calls
with the same results for *n* steps, for any *n*. Whatever ends the second ends the first for some *n*, and no hang ranks above keeping a healthy rank.

**The other half.** A model tester showed with `polling-group-is-killed` that a healthy group was killed after one grace if it used only tests, or only transfers. Those had been left out for fear of the hang.
With a limit they can count. A transfer counts only in a process that has made a smaller group, so a job of one group that spins on a lost rank's lock still ends after one grace.

**What is left.** With the default grace, a healthy group has 50 s to finish. It goes on saving, so a new job resumes from there. A step of over one grace is still killed.

**Tests.** `collective.Unreplaced.GroupsThatPollForALostRankAreToldAndEnded` and `.GroupsThatOnlyPollOrTransferOutlastTheGrace`. `known_bug.group_outlasts_five_graces` and `.step_outlasts_the_grace` show what is left.

**Cost.** One load of a word in each transfer, quiet and test. It was not measured.
