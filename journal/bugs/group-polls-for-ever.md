# Without restarts, a group that polled for a lost rank ran for ever

**Found by** a model tester of [the fix that spares healthy groups](grace-kills-a-healthy-group.md), which caused it. **Open** in part.

**Cause.** Every wait or collective call that succeeded began a rank's grace again. So a group that repeated its own barrier until a lost rank set a flag was never ended.

**Fix.** In a failed job, a process leaves once a test or a timed wait that names no group and no other rank has been repeated in vain for five graces, with no change to its words.
Its calls fail, name the lost rank, and say what to do. If it ignores that, it is killed one grace later.

**The other half.** A model tester showed with `polling-group-is-killed` that a healthy group was killed after one grace if it used only tests, or only transfers. A test that finds news now counts as a wait does.
Other tests, and transfers, keep a process for five graces. A transfer counts only if the process has made a smaller group, so a job of one group that spins on a lost rank's lock still ends after one grace.

**An attempt** ended every process five graces after the failure. That ended a group which polls by plain loads too. But it ended every healthy group with over 50 s of work left, so it was not kept.
A second counted the tests that name only a group. A model tester showed with `working-group-with-a-stop-flag-is-ended` that this ends a right program too.

**What is left.** No rule ends just the groups that poll. One that will stop at step *n* and one that waits for a lost rank's flag make the same calls with the same results for *n* steps, for any *n*.

- A group that reads the flag by a plain load, a get or a test that names only the group, between waits, collective calls or a checkpoint's steps that succeed, runs for ever. So does a program with no last step, such as a pair in `run.py --relays cut-pair` that a relay has saved.
- A healthy group is ended if for five graces it makes only transfers, or tests that find nothing new.

**Tests.** `collective.Unreplaced.GroupsThat*`. `known_bug.group_polls_by_plain_loads` and `.transfers_outlast_five_graces` show what is left.

**Cost.** One load of a word in each transfer, quiet and test, which was not measured. In a failed job they also take a lock.
