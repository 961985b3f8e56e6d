# Without restarts, another group's failure ended a healthy group's saves

**Found by** model testers of 3db911ab and of its fixes (the core). It broke Apart.

**Cause.** The first failure ended the record of such a job, and only the record can say that a checkpoint is saved.

**Fix.** A rank tells its launcher when it first makes a group that is not the whole job. While such a rank lives, the record notes the failure, which settles the job's status and last line, and puts off its ending.
Saves are committed and finished loops are freed as before. A host that falls silent is dropped, and gives up its vote. Every launcher stays, as a keeper, a holder of shards and a relay.

The first attempt kept only the closed world. It ended as soon as a host was silent, and a later exit could have changed the status.

An abort that follows the failure ends the record, and leaves every group its `HALYARD_GRACE`. Otherwise the groups on other hosts would now have run to their end.

A model tester of that fix showed, with `notice-after-another-groups-failure-saves-nothing`, that a later `SIGTERM` still killed the groups with no save.
They now save and stand still, as for a move. Then the ranks of the hosts with notice are ended, and the other groups go on.

**What is left.** Apart needs a majority of the hosts. Without one, a save waits until the grace ends its rank.
A rank that makes its first group only after the record has ended is warned, and saves only to its `directory`. That is **open,** and no fix was tried.
A model tester of the core showed it with `late-group-saves-nothing`, as `known_bug.groups.GroupMadeAfterACrash` does.

**Tests.** `archive.local.SavesWithoutRestarts`, which was an expected failure, and `archive.local.GroupsWithoutRestarts`, which now demands saves where it expected the warning.

**Cost.** A failed job holds all its machines, and its spares, until its last group has finished.
