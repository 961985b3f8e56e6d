# A checkpoint counted as on the disks, while one holder had moved its files to memory

**Found by** seed 6066824 of the store's simulator, at 58ec44a2. It breaks P74.

**Cause.** A drain has a checkpoint that is only in memory written to the disks. A holder that had yet to hear of the drain confirmed its files, and then gave their room to the next save.

**Fix.** It answers only once it knows of the drain, and so keeps them. Nor does the leader count a late report of the save towards that repair, which had the same gap by reading.

**Test.** `Resumption.AHolderThatHasYetToHearOfADrainVouchesForNoFiles`. The leader's half has `Resumption.ALateReportOfASaveCountsForNothingTowardsItsRepair`.

**Also seen,** in seed 6014311 at that commit: a host kept 2,000 bytes more in memory than the latest checkpoints needed. It was not examined.
