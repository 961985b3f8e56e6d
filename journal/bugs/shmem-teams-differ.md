# Replacements made other teams than the survivors had, and the job hung

**Found by** a tester of the clients.

**How it showed.** A set-up split the world by the size of `SHMEM_TEAM_SHARED`. A host was lost, and its two PEs came back on two other hosts. Every `shmemx_recover` returned 0, and the next reduction on a team never did.

**Cause.** A replacement settled its shared team by what it could map, so it split with a width of 1. Nothing compared the PEs' teams, and a team's first collective waits for its members without limit.

**Fix.** A set-up that cannot ask the others takes the ranks of its first host, unless its settings rule out sharing. The recovery then settles the shared team as before. It also compares the teams, and a collective on one that
a member lacks ends the caller with a message. The recovery itself does not fail, since survivors may hold such teams and never use them again.

**Tests.** `shmem.Recovery`: `test_replacements_that_are_spread_over_other_hosts_make_the_node_teams_that_the_job_began_with` and `test_a_collective_on_a_team_that_a_replacement_lacks_is_an_error`.

**Cost.** One more reduction in each recovery, and a gather if the teams differ. Before its recovery, a replacement may get a null `shmem_ptr` for a PE of its shared team.
