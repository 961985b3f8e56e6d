# A recut filled ghost cells that stood for nothing

**Fixed where the checkpoint can show it, and open otherwise.** A model found it, testing 37323776.

**How it showed.** A count for each cell was kept in `grid.zeros(ghost=1)`, marked with `mark_field`, never exchanged, and added up by `hits.sum()`. Calm runs on 1, 4 and 6 ranks all printed 188153. After a resizing the job printed 197511 to 212440, with status 0.

**Cause.** A recut gave every ghost cell inside the grid its owner's value, which is right for an array that is exchanged at the end of a step.

**Fix.** The readers look at the saved ghost cells inside the grid, and at the cells next to each cut. If the former all have one value and the latter do not, the ghost cells were no copies at the save.
So the program either leaves them alone or fills them before it reads them, and they get that value. A lone ghost cell counts only if it is zero, as for padding. Only the innermost layer counts as evidence, since a program that exchanges every second step has stale outer layers.

**A wrong guess.** At first the evidence of all axes was pooled. A model tester showed, in `recut-zeroes-ghost-cells-of-one-axis`, a staggered velocity that keeps true copies below its block in x only. Saved with cuts in y and resumed with cuts in x too,
it lost them, and a right program became wrong. Each side of each axis now has its own evidence.

**What is left.** A checkpoint says nothing of an axis that it has not cut, so one of one rank says nothing at all, and in one whose cuts lie in a region of zeros, copies and unused cells look alike. Those get their owners' values, as the header has always said.
No rule on the saved bytes can be right there: a program that adds up the array, and one that computes a coefficient over the whole array and reads its neighbours in the next step, save the same bytes and need different ghost cells.

| Option for that case | Why not |
|---|---|
| Leave the ghost cells of an array that Halyard has never exchanged | It would give the second program, and any that exchanges by MPI, a wrong result where 0.3.0 gave the right one. |
| Refuse such an array | Stencil codes commonly give every array one layout, images and absorbing layers too. None of them could grow from one rank, or shrink before the wave has reached a cut. |
| Watch whether the next steps write the ghost cells | Unchanged does not mean unwritten, and the sum may come before the next call. |

A program can say it, by marking the array with a field that has the same extent and no ghost cells. They are padding then.

**Tests.** `resize-fills-unused-ghost-cells`, `Recut.GhostCellsThatStoodForNothingKeepTheirOneValue` and the random programs of `OtherProgram`. `growing-from-one-rank-fills-unused-ghost-cells` is expected to fail.

**Cost.** One more small round in a recut. The look at a side ends at the first two ghost cells that differ, and otherwise reads each block's surface.
Restoring 320^3 floats with four ghost cells from 4 ranks onto 3, from a directory in memory on four shared cores, took these seconds. The builds ran in turn, and the noise hides any difference.

| The field | Before | After |
|---|---|---|
| Zeros, so every side is read | 0.26, 0.20, 0.28 | 0.22, 0.28, 0.26 |
| Random | 0.14, 0.18, 0.25 | 0.16, 0.25, 0.18 |
