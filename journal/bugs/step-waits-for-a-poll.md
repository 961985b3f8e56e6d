# A checkpoint's step waits for the other members, though it saves nothing

**Found by** a tester of the core. It is at `1ca4a8b` too.

**How it shows.** Two ranks call `halyard_checkpoint_step` before each of the same steps, with `interval_steps` 100. Rank 1 works on rank 0's steps in batches of 4 or 10, none of which spans a save. The job hangs at step 2,
with no fault and no error. With batches of 1 or 2 it ends well. The same wait hangs a program in which only one member makes the call while the others are in a barrier.

**Cause.** The members decide on saves and moves by polls, and each reads a poll's result at the step at which it begins the next, so that all decide at one step. That waits for every member to have come to the earlier poll.
Polls are one step apart after each restore, and stay so if the steps are slow. The wait is no part of [a standstill](deadlocks-that-cannot-be-known.md).

**While it was open.** One fix was built, run and undone: with `interval_steps`, the members polled only at the steps at which they save. The batches then ended well. But polls also carry the requests to move. In a job of three hosts and a spare,
with steps of 10 ms and an interval of 10,000, a host's notice ran out after 25 s and all went back to step 0. Without the change they moved in 0.6 s and lost no step. That is worse than a hang which shows in a program's first run.
Nor did it help a program with no `interval_steps`.

Not tried: agreeing in the background on a later step at which to act, as `PollDeadline` does, so that a member waits only when there is something to do. That changes the protocol of every save and move.

**To avoid it,** count a whole batch as one step, so that no member needs another to be more than one call ahead.

**Test.** `checkpoint.step_waits_for_a_poll`.

**What removed it.** The members' background threads now poll each other by themselves, and agree on a later call at which to act ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.Batches`.
