# A group on a host that loses the majority is killed with no error

**Fixed in part:** the error comes, but in some cases after more than 3 s. No state is wrong or lost, and the job restarts when the cut heals.

**How it showed.** A job with restarts had two hosts and two groups, and one group lay wholly on host 0. The hosts were cut from each other. The rank whose group crossed the cut had its error after 2.3 s.
The other group's rank stepped for 0.5 s more, was held where its next save was due, and was killed 3.0 s after the cut with no error.

**The cause,** by inference from those times: the save waits for a majority of the keepers, and depends on no rank that has failed. The launcher kills its ranks when its lease runs out.
A task that saves while all its hosts are cut off is held in the same way.

A model tester of 3db911ab showed that with `known-cut-off-task-is-not-told`.

**The fix.** The launcher sets a word in its page, and any wait for the store then fails with `HALYARD_PEER_FAILED`. It does so 0.3 s before it would kill the ranks. A task is told as soon as the lease ends, if no launcher at all
has been heard for 2 s, no link is known to be full, and it has a restart left. Otherwise a full link may be all that is wrong, or the error would end the task for good, so it waits the 10 s.

**The cost.** A cut of 3 to 10 s now restarts a task that saves during it. At first that also ended a task on its last restart, as a model tester showed with `short-cut-gives-up-a-task-on-its-last-restart`.

**What is left.** Telling a task with no restart left after 3 s is what that first version did, and it was undone. An error cannot be taken back, so it ends for good a task that a cut of 4 s would have left unharmed. An extra restart for such cuts would only move the same choice to the last of those.

**Its test** is `sick.CutOffTask`, and `known_bug.cut_off_task_without_restarts` shows what is left. The first case is not in `make test`, and failed in 7 of 7 runs before the fix:

    python3 tests/audit/run_ring.py cuts FOLDER --seed 1230350003
