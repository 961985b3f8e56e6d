# Only one of two equal grids was cut anew

**Found by** a model tester, before resizing was released.

**How it showed.** A program had two grids of 60x40 cells, and counted on their having the same blocks. The second had a larger `min_block_cells`. After `--balance` or `--cuts 10,50x40` the result was wrong, with status 0.

**Cause.** The launcher knew only the first grid's limits, and a grid that could not take the cuts silently kept even blocks.

**Fix.** A grid refuses cuts that match its cells and not its limits, so the job goes back. The launcher is shown the largest `min_block_cells`, and does not move the cuts of grids whose `blocks` differ.

A stricter grid that is first made long after the cuts have moved is refused then, and the job [goes back to its first shape](new-shape-could-not-go-back.md).

**Test.** `resize.ByHand`, for the refusal.
