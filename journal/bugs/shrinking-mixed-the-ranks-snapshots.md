# A job that shrank left snapshots of two shapes

**Fixed.** A model found it, testing 37323776.

**How it showed.** Each rank wrote its block to `snap-STEP-RANK.npz`. The job lost one of four hosts and shrank. The repeated steps then had three new files and rank 3's old one: 3,600 cells for a grid of 2,880, with status 0.

**Cause.** The vote on whether a job can be resized looked only at files that were open at the save.

**Fix.** `RanksFiles` finds the files that a rank has written since its first step, and that rank 0 has never written. One such file keeps the job in its shape, and the first save says so.
Comparing one digest of all names, as for open files, would have refused the usual case: snapshots that all ranks share, and a progress file of rank 0's. So rank 0 sends its list, and only if another rank has written anything.

The first such file may come after the last save, and a later job may be started on fewer ranks. So a job that has shrunk in a recut, and in which a rank then replaces a file of such a set that was there, names it and ends with 65.
At first only ranks beyond 0 looked, each at its own files. A model tester's `fewer-ranks-mix-snapshots-without-65` passed that with names by the block's place, and on one rank.
A set is now known by its names without their digits, from the saved notes as well as the new ranks, and rank 0's file counts too.
Going back to the old shape instead would be right only if the names had the rank in them, and not the block's place.

**Not covered.** Files that only the set-up writes are left out, since any rank may fill a cache there. A job that grows over lost steps is doubted only if a former rank now writes under new names alone. One that shrinks to one rank cannot tell, if no such file came before the save.

**Tests.** `shrinking-mixes-the-ranks-snapshots`, and `resize.Obstacles` for the obstacle, the shared snapshots and the doubt.

**Cost.** Nothing is sent if only rank 0 writes. With shared snapshots, a save's background thread has three more rounds, of at most 64 KiB. A loop that was recut has one more round at its end.
