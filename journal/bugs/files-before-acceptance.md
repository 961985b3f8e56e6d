# Local files were moved, removed or left unrepaired before any rank had accepted them

**Found by** a model tester of the store's redesign, on real jobs.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `other-descriptions-checkpoint-is-carried-away` | Equal words at the launcher let a job move a checkpoint when a host left | Files that a job has found stay until its ranks accept them. Before that it only copies. | `History.TheSameCommandHandsOn...` |
| `drained-hosts-copies-are-deleted-when-the-job-ends`, `drains-in-set-up-lose-the-checkpoint-of-a-wrapped-command` | Other words at the launcher gave no copy, or one that went at the job's end | Whatever may be the job's work is copied, and the copies outlast it | `History.WhatDrainsHaveHandedOn...` |
| `copies-of-another-programs-checkpoint-fill-the-disks` | Copies stayed for the whole job | Another command's go once the job has resumed nothing, and saved other work in their place. Doing so for the same command lost a second loop's checkpoint. | `History.AnotherCommandKeepsNoCopy...` |
| `restored-older-backup-is-deleted-unread` | All but the two furthest checkpoints went on the word of trailers | They go at the acceptance | `History.AnOlderBackupIsUsed...` |
| `killed-resumption-leaves-no-room-for-good`, `resuming-on-other-ranks-leaves-no-room` | A checkpoint in two layouts takes more than a third of the room | A disk that lacks room for that reason gives up the older of its two checkpoints | `History.AJobThatWasKilledAfterCopying...` |
| `waiting-tasks-are-not-repaired-after-a-missing-disk` | Only a departure began a repair | So does a missing disk or a damaged file | `History.ATaskThatWaits...` |
| `inner-loop-is-forgotten-when-the-outer-turns-back` | The outer loop's direction came from its last two saves | An inner loop stays until the outer has been saved after it | `History.AnInnerLoopStays...` |
| `second-program-of-a-script-is-refused-for-good` | The first program's checkpoint passed for the second's, under a former name | Not if this job has accepted it | `archive.later.Strangers` |
| `verify-passes-files-that-were-never-a-checkpoint` | Any file counted as sound | A share needs its receipt, or all parts | `archive.later.Backups` |
| `lost-host-in-write-npy-fills-the-disk` | Another machine's unfinished file was spared for ten minutes | Not if the disk is full. A writer whose lock does not show then gets an error. | `NewFileTest.RemovesAnotherMachinesFile...` |
| Seed 4039 of the simulator: every save was refused | The job's run came only from its present disks, whose clocks were behind | It is above that of each checkpoint that was handed on | `History.AJobSavesThough...` |
| `archive.local.SmallDisks` failed in 5 of 449 runs under load | One group saved while another's checkpoint still lay in two layouts | A resumed object's first save waits up to 5 s for the others' acceptance | That test |
| `export-gives-a-stale-branch` | It took the latest run, where jobs take the furthest | It takes the furthest | Only the script |
| `described-work-on-spares-starts-at-step-0` | Other words on spares alone were always foreign | Not if it is whole, and has a description or `HALYARD_SAME_WORK` | `History.DescribedWorkOnSpares...` |
| `every-loop-of-a-group-waits-five-seconds` | Each restore waited for other groups' objects | Only a store's first does | `History.OnlyTheFirstRestore...` |
| `stray-files-of-the-same-command-hang-every-drain` | After a loss, any missing checkpoint held every leaver | Not one that was missing before | `History.StrayFiles...` |

**Cost.** A drain during the set-up waits for copies of other programs' checkpoints on the same disks.
