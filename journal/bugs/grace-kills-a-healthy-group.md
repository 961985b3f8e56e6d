# Without restarts, a group that had lost nobody was killed, or lost its relay

**Found by** a model tester of the fixes to 3db911ab (the core), with `grace-kills-a-healthy-group` and `relays-leave-a-healthy-group`. Both broke Apart.

**Cause.** The first failure ends the record of a job without restarts. Each launcher then killed its ranks after `HALYARD_GRACE`, whatever they were doing. It exited when they had gone, though it might be relaying.

**Fix.** In such a job, a rank tells its launcher when a wait or a collective call has succeeded, and its grace begins again. A signal or an abort on its host ends that.
A launcher stays while it relays a connection that has been used within the grace.

Sparing every member of an intact group was rejected: a rank that is stuck inside MPI, or in a loop of its own, would keep a failed job alive for ever.

**What is left.** A group that computes for longer than the grace between two calls is still killed, since it looks like a stuck one.
One that polls for a lost rank looks like a working one, so [there is now a limit](group-polls-for-ever.md) on both.

**Tests.** `collective.Unreplaced.UnharmedGroupsOutlastTheGrace` and `faults.relayed_group_outlives_the_others`. `known_bug.step_outlasts_the_grace` has the long step.

**Cost.** One load of a word in each wait. A failed job now lasts as long as its healthy groups work, up to that limit. A program that wants it to end within the grace calls `halyard_abort`.
