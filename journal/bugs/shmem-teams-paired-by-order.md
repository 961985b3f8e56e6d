# After a recovery, OpenSHMEM teams of the same PEs were taken for each other

**Found by** a tester of the clients.

**How it showed.** Two threads each split a team from their own copy of the world, in the set-up. After a kill and `shmemx_recover` their sums were 103 and 301, for 4 and 400, with status 0: always if the replacement's
threads split in the other order, and 4 times in 10 by chance. With no threads, a job hung if its survivors had destroyed the first of two such teams and made it again.

**Cause.** A recovery numbered the teams that have the same PEs by the order in which each PE had made them.

**Fix.** A team keeps the tag that its parent gave it, which counts that parent's splits with the same PEs. The recovery compares those tags, and a team whose tag all its members have is paired by it.
Only the others are paired by order: a replacement's set-up makes teams that the survivors may have made again.

A first fix used the tags only if they agreed for all the teams of one list. It cured the threads' sums, and was replaced since it could not cure the hang.

**Test.** `shmem.Recovery`, with `thread_teams.c`.

**Cost.** 16 bytes for each team, and not 8, in the recovery's all-gather, which now also runs if a team has been made again. Two programs that break [the rules](../../docs/openshmem.md) were paired rightly by their order, and no longer are:
one whose replacement leaves out a split with the same parent and PEs as later ones, and one that keeps a team from after the set-up in use beside an older one of those PEs, and has exchanged their roles.

A tester of the fixes ran the first of those: its sums were 101 and 101, for 2 and 200, with status 0. The fix stays, since the old bug gave such sums to programs that keep the rules.
The tester's cure, to mix the number of living twins into the tag, was not built. That number can differ among the PEs while another thread destroys a team.
