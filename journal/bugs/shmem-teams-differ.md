# Replacements made other teams than the survivors had, and the job hung

**Found by** a tester of the clients.

**It stayed open.** In part: the job now ends with an error, where it could have gone on.

**How it showed.** A set-up split the world by the size of `SHMEM_TEAM_SHARED`. A host was lost, and its two PEs came back on two other hosts. Every `shmemx_recover` returned 0, and the next reduction on a team never did.

**Cause.** A replacement settles its shared team by what it can map, so it split with a width of 1. Nothing compared the PEs' teams, and a team's first collective waits for its members without limit.

**Fix.** A recovery compares the teams, and a collective on one that a member lacks ends the caller with a message. The recovery itself does not fail, since survivors may hold such teams and never use them again.

**Tried.** A replacement's set-up was given the shared team that the job began with, and this program finished. But a tester of that fix showed one that had survived the same loss, and now died: it took `shmem_ptr` of each PE of
that team, as OpenSHMEM allows. The two ask the same question and need opposite answers, so that part was undone. With a spare, the first finishes and the second does not, since `shmem_ptr` reaches no PE before the recovery.

**Tests.** In `shmem.Recovery`, `test_replacements_that_are_spread_over_other_hosts_*` and `test_a_collective_on_a_team_that_a_replacement_lacks_is_an_error`. `known_bug.shmem.SpreadNodeTeams` and, for the pointers on a spare, `known_bug.shmem.NodePointersOnASpare` show what is left.

**Cost.** One more reduction in each recovery, and a gather if the teams differ.

**Removed** by [deleting recovery in place](../deleting-recovery-in-place.md). All PEs make their teams again, together, and `SHMEM_TEAM_SHARED` is the PEs that share a host now. While it still went by their first hosts, guests were teams of one, and this program hung. `shmem.SpreadNodeTeams` and `shmem.NodePointersOnASpare` are the tests.
