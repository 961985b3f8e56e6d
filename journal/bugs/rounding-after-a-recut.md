# Rounded results changed with a recut

**Found by** a model tester, before rounded strips were released. Both cases ended with status 0.

**How it showed.** A rounded job that exchanges at the end of a step was saved on one host and resumed on four, and gave -0.3509099 for -0.3509117. Another, which rounded only in its second loop, was shrunk in its first, and gave -0.044107 for -0.044082.

**Cause.** Other hosts deal the same blocks to other ranks, and the recut gave ghost cells their owners' exact values. And the vote against resizing knows only the strips that have been made.

**Fix.** A saved array of a member's very block is taken whole, with its ghost cells, in any job. A job whose ranks or cuts are no longer those of its start is refused rounded strips.

**A second fix.** From memory or local disks, a reader at first knew a member's blocks by eight digests, in which the pieces took turns. With more pieces, of grids that were dealt differently, a block still got its owners' values.
Now a member sends each of its readers a digest for every piece, before its first grant. A list for all members would have grown with their number times the pieces.

**Test.** `Recut.ABlockThatIsCutAsBeforeKeepsItsSavedGhostCells`, `Dealer.BlocksThatAreOnlyDealtDifferentlyArriveAsTheyWereSaved`, `Dealer.EachOfManyPiecesKeepsItsGhostCellsHoweverItIsDealt` and `resize.Obstacles`.

**Cost.** One more message to each reader, of 8 bytes for each piece.
