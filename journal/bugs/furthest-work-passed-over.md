# A job resumed from an old step, and deleted the latest

**Found by** model testers of 3db911ab, whose parts were `resume`, `store`, `tasks`, `regressions` and `audit`.

| Script | Cause | Test, in `History` unless named in full |
|---|---|---|
| `stale-branch-deletes-the-latest-checkpoint`, `known-old-machines-resume-an-old-step` | The quorum left out spares that voted, and the latest run won. | `OneOfTwoHostsIsTooFewIfASpareVotedToo`, `AmongBranchesTheFurthestWins` |
| `old-machines-go-back-in-silence`, `backup-counts-one-disk-as-two` | Receipts of any age were counted as disks. | `HostsThatCrashedInTurnBetweenTwoSavesAreNoQuorum` |
| `read-error-drops-newest-checkpoint-on-local-disk` | Any save of this run counted as newer. | `WhatWasPassedOverStaysUntilItIsOvertakenAndNeedsNoMoreRoom` |
| `restart-passes-over-the-checkpoint-before` | Only a new job could go back. | `ARestartGoesBackToTheCheckpointBefore` |
| `fresh-start-on-more-hosts-hides-the-furthest-work`, `other-programs-files-end-the-wait-for-spares`, `other-commands-checkpoint-wins-over-the-spares` | The most hosts won, and any whole checkpoint ended the wait for spares. | `AJobWaitsForItsSparesWhateverItsHostsHave` |
| `late-spares-work-is-passed-over` | What came after the choice only drew a warning. | `LaterWorkThatComesLateStopsTheJob` |
| `done-tasks-run-again-though-their-disks-are-there` | Any done task ended the wait for spares. | `archive.later.Strangers` |

**Fix.** [Receipts name the disks, and checkpoints are ordered by the work that they hold](../who-owns-a-file.md). The record keeps the checkpoint before, and goes back to it when a part of the latest cannot be had.
Members that were given different checkpoints then ask again.

**Cost.** Every new job that can have spares waits 2.5 s for them. Beyond `hosts_lost`, some jobs are refused that used to resume with a warning.
