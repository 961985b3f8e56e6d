# A short cut of a drained machine lost its group, and the drain succeeded

**Found by** a tester of the operator's tools.

**How it showed.** A group on one host with a local directory was drained. While its replacement was in its set-up, the drained machine was cut off for 4 s, or its launcher stopped for 7 s. The replacement got `HALYARD_NO_CHECKPOINT`,
as did its successors. The launcher and `halyard drain` then exited with 0, and a later job without that machine began the group at step 0 (P77, P117, P120, P153).

**Cause.** A listing waited for a drained machine only while its offer stood, for 5 s, and then took its files for absent. And a restore that had failed counted as having taken over, which released the machine.

**Fix.** A launcher that has offered a checkpoint's files counts as a silent host until 15 s after its last offer, so the restore asks again. A replacement that is told that its checkpoint on local disks is lost releases nothing until it has saved to the directory, unless it has
`start_again_if_lost`. So the machine is not called drained, and a later job can have its files.

**Tests.** `moves.DrainedMachinesOutOfReach`, both of whose cases failed without the fix.

**Cost.** If such a machine is gone for good, the restore ends up to 10 s later. After a failed restore the drain lasts until a replacement has saved, or the job ends. A longer silence still fails that restore, and the command.

**Failed attempt.** Keeping the machine does not let later replacements of the same job restore from it, since the failed restore has begun a new lineage. That is left as it is.
