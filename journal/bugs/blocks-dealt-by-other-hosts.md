# Ranks restored each other's blocks, or refused their own

**Found by** model testers of 3db911ab, whose parts were `operator`, `store` and the clients. The scripts are `resume-on-other-hosts-swaps-proposed-blocks`, `resume-on-other-hosts-swaps-blocks-of-a-later-grid`,
`unrelated-grid-stops-the-restart`, `open-grid-changes-a-restored-state`, `open-grid-makes-a-restart-refuse-its-checkpoint` and `entries-in-another-order-end-the-job`.

**How it showed.** A job that resumed on other hosts gave a wrong result, if it took its place from a proposal or from a grid that it made later.
A restart that had not made an earlier shot's grid, or had added its entries in another order, refused its own checkpoint, or cut it anew and so changed its ghost cells.

**Cause.** Blocks are dealt by host, and a part recorded only the blocks of the grids that were alive. Those, and the entries, had to be equal in turn.

**Fix.** A part records every rank's host. A job that restores unmarked memory on other hosts deals later grids by the saved ones, and saves those in turn. It is refused if the process has already had an answer
that the saved hosts would not have given. Blocks count only for unmarked memory, and only if each side has one that the other lacks. Entries are matched by name.

**Rejected.** Refusing all unmarked memory on other hosts would stop a survey from resuming on another pool.

**Tests.** `checkpoint.OtherHosts`, `.OtherGrids` and `.OwnRestarts`. The first two scripts change an argument between their jobs, so they now need `HALYARD_SAME_WORK=on` to reach this bug.

**Cost.** A part's preamble holds a number for each rank of the job. A job that deals by its old hosts may send more between its new ones.
