# A replacement in an OpenSHMEM program that never recovers passed every barrier

**Found by** a tester of the clients.

**How it showed.** A standard program ran under `oshrun --restarts 4`, and PE 0 was killed. Its replacement passed both barriers at once, and printed 100 for 400. The others were replaced in turn, and the job ended with status 0.

**Cause.** A replacement skips the barriers of its set-up, until `shmemx_recover`. This program never calls that. Nor does one that recovers by `halyard_checkpoint_loop`, whose replacement read stale data after a barrier too, before its finalize failed.

**Fix.** Such a barrier, or `shmem_finalize`, ends the replacement with an error, if the failure mode is the default and no loaded code imports a call that recovers. And a barrier is skipped only while the replacement has not recovered the world by any means. Halyard's Python package imports nothing, since it finds its calls by name. A tester of the fixes found that a Python program with an OpenSHMEM part no longer survived a crash, so one that has started Halyard itself now counts as able to recover.

**Rejected.** The failure mode alone cannot decide, since a program may choose it after a barrier of its set-up.

**Tests.** `test_a_replacement_in_a_program_that_never_recovers_passes_no_barrier` in `shmem.Recovery`. `test_one_that_chooses_its_failure_mode_after_a_barrier_recovers` guards the other program. `test_one_that_has_recovered_by_the_checkpoint_loop_waits_in_barriers` is the third. `python.WithOpenShmem` has the Python program.

**Cost.** Such a job now fails at a crash, once its restarts are used up. If its PEs shared nothing, it used to finish by running them all again. A program that finds `shmemx_recover` by `dlsym` must choose its failure mode before its first barrier. A Python program that calls `halyard.init` first and never recovers is not caught.

**Teams.** A tester of this fix found that after a recovery by `halyard_checkpoint_loop`, a replacement took a new team for a part of its set-up, and the job hung. The barrier's cure alone would make a replacement that recovers first, and then repeats its set-up's splits, wait for survivors that make none.
So each PE counts its splits of the world, and a replacement that has recovered reads the counts. If no PE is ahead of it, the split is new, and it takes part. That costs it a get from each PE, once.
`test_and_makes_a_new_team_with_the_others` failed without this, and `test_but_makes_alone_one_that_the_others_have` guards the other program.

**What stayed open.** If the survivors have made a team that the replacement has not, as in the loop's work, its next split is taken for that one, and hangs: `known_bug.shmem.TeamInTheLoop`. The replacement's calls are just those of the guarded program.
A split of `SHMEM_TEAM_SHARED` before the next barrier is still made alone too.

**Removed** by [deleting recovery in place](../deleting-recovery-in-place.md). No barrier is skipped, and no team is made alone. `test_or_makes_teams_in_the_loop` in `shmem.Recovery` is the test.
