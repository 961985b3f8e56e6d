# Without restarts, a group that had lost nobody was killed, or lost its relay

**Found by** a model tester of the fixes to 3db911ab (the core), with `grace-kills-a-healthy-group` and `relays-leave-a-healthy-group`. Both broke Apart.

**Cause.** The first failure ends the record of a job without restarts. Each launcher then killed its ranks after `HALYARD_GRACE`, whatever they were doing. It exited when they had gone, though it might be relaying.

**Fix.** In such a job, a rank tells its launcher when a wait or a collective call has succeeded, and its grace begins again. A signal or an abort on its host ends that.
A launcher stays while it relays a connection that has been used within the grace.

Sparing every member of an intact group was rejected: a rank that is stuck inside MPI, or in a loop of its own, would keep a failed job alive for ever.

A model tester of the core found two more ways to lose such a group:

- In `member-in-finalize-is-killed`, a member that had finished early waited in `halyard_finalize` for longer than the grace. That wait now keeps its grace going. It ends when the awaited member arrives or is killed, so a stuck one still holds no job.
- In `checkpoint-steps-renew-no-grace`, a group's only calls were its checkpoint's. Such a call now counts if its step is a new one, at the cost of one more load in each.

**What is left.** A group that computes for longer than the grace between two calls is still killed, since it looks like a stuck one. So is a member that waits that long in any other call, since such waits can form a cycle.
One that polls for a lost rank looks like a working one, so [there is now a limit](group-polls-for-ever.md) on both.

**Tests.** `collective.Unreplaced.UnharmedGroupsOutlastTheGrace`, `.AFinalizingMemberLastsAsLongAsItsGroup`, `.GroupsThatOnlyStepTheirCheckpointsOutlastTheGrace` and `faults.relayed_group_outlives_the_others`. `known_bug.step_outlasts_the_grace` has the long step, and `known_bug.groups.LongWait` the long wait.

**Cost.** One load of a word in each wait. A failed job now lasts as long as its healthy groups work, up to that limit. A program that wants it to end within the grace calls `halyard_abort`.
