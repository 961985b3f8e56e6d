# One crash just after a loop ends the job, if the next loop's group has another list

**Found by** a tester of the core. The fix of [a crash just after a loop](objects-between-loops.md) had missed it.

**How it shows.** The first shot runs on four ranks, and the second on pairs, or on the same ranks in another order. Each group is made when its shot begins, and each process has one thread.
Rank 0 leaves the first loop, records its end, and is killed before any other has left. Its replacement goes on to the second shot, while the rest wait for it in the first one's recovery.
After about 10 s they get `HALYARD_MISMATCH`, since every rank is waiting. No result is wrong.

It did so in 8 of 8 runs, and in none of 4 with the same list for both shots. With kills at random moments it ended 2 of 187 short jobs whose ranks changed groups between shots.

**Cause.** A replacement that waits in another loop says so, and the members that were held back then leave theirs. But `Recovery::compare_loops_with_replacement` names that topic by the group's list and its incarnations.
Members that recover a group with another list never read it.

**To avoid it.** Keep one list for every shot of a group, or put one loop on the world round all the work.

**Left to try.** Naming the topic by the replacement alone, if it has one thread.

**Test.** `checkpoint.next_loop_with_another_list`.

**What removed it.** Every rank now starts again from the top, so the members are never in different loops ([the design](../checkpoint-loop.md)). The expected failures that are named above have gone, and its tests are in `checkpoint.NextLoopWithAnotherList`.
