# An inner loop that runs again after a failure is refused

**Found by** a tester of the core.

**How it shows.** A loop over shots saves every second one. Each shot has a loop of its own, with its own description, on one child of the world. A rank is killed, all go back by one shot, and that shot's loop ends with `HALYARD_MISMATCH` at every member.
No result is wrong. It did so in 10 of 10 runs, at `1ca4a8b` too, and in none of 10 in which no finished loop had to run again.

**Cause.** Each process counts the loops that it has finished on a group, by their names and descriptions. A restore requires equal counts, to catch a replacement that is in an earlier loop.
Going back does not lower the survivors' count, and the replacement's is 0.

**To avoid it.** Make a new child group for each shot. With that, 337 of 337 jobs with kills at random moments ended well.

**Left to try.** Setting the counts of a group's children back when a loop on it restores.

**Test.** `checkpoint.inner_loop_that_runs_again`.

**What removed it.** Every rank now starts again from the top, and an inner loop is known by the step of the outer one, not by a count ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.InnerLoopThatRunsAgain`.
