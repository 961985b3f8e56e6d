# Rounded results changed with a recut

**Found by** a model tester, before rounded strips were released. Both cases ended with status 0.

**How it showed.** A rounded job that exchanges at the end of a step was saved on one host and resumed on four, and gave -0.3509099 for -0.3509117. Another, which rounded only in its second loop, was shrunk in its first, and gave -0.044107 for -0.044082.

**Cause.** Other hosts deal the same blocks to other ranks, and the recut gave ghost cells their owners' exact values. And the vote against resizing knows only the strips that have been made.

**Fix.** A saved array of a member's very block is taken whole, with its ghost cells, in any job. A job whose ranks or cuts are no longer those of its start is refused rounded strips.

**Left.** From memory or local disks, a reader knows a member's blocks by eight digests. With over eight pieces, of several grids that are each dealt differently, a block may still get its owners' values.

**Test.** `Recut.ABlockThatIsCutAsBeforeKeepsItsSavedGhostCells`, `Dealer.BlocksThatAreOnlyDealtDifferentlyArriveAsTheyWereSaved` and `resize.Obstacles`.

**Cost.** 64 more bytes for each member in one round of a recut.
