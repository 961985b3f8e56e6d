# A lone rank with a file could not grow, and cuts for no grid passed

**Found by** a model tester. Neither changed a result.

**A job of one rank could not grow,** if it had a declared file. A file that only the first of several ranks writes is taken for the job's own. With one rank, the vote could not tell that from a file of each rank's, and refused.

Now the new shape finds out. It saves again before its first step, and that save's vote shows whether other ranks have files. If so the restore is refused, and the job goes back to one rank. So it does if they open them before the first save of new work.
After that they draw a warning. Noting in the checkpoint which files were the job's own would have helped only a job that once had more ranks. A job on one host grows only when `halyard resize` asks for it.

**`halyard resize --cuts 10,20x40` on a grid of 60x40** restarted the job and reported success, and the blocks stayed even. The launchers knew only a rank's first grid.

Rank 0 now reports the size of each grid that would take cuts, and the record keeps 64. Cuts for any other size are refused, with no restart. That includes a grid that is yet to be made.
Checking in the ranks was not built: a finished loop steps before a later grid is made, so no moment shows that cuts will never be used.

**Tests.** `resize.ByHand`.

**Cost.** One more save when a job grows from one rank, and a message for each grid that is made.
