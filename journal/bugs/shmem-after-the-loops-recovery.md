# The checkpoint loop's recovery left OpenSHMEM's locks held and its teams broken

**Found by** a tester of the clients.

**How it showed.** A lock's holder was killed in a program that recovers by `halyard_checkpoint_loop`. The job hung at that lock, though it had passed `shmem_barrier_all` again.
Reductions on an earlier team or active set failed from then on, even among survivors, and `shmemx_failed_pe` went on naming a PE.

**Cause.** Only `shmemx_recover` frees the locks, renews the teams and forgets the failure. The loop recovers the world without it.

**Test.** `known_bug.shmem.LockInALoop`.

**Removed** by [deleting recovery in place](../deleting-recovery-in-place.md). No lock or team outlives an incarnation. `test_no_lock_outlives_a_restart` and `test_a_loop_with_teams_and_locks_*` in `shmem.Recovery` are the tests.
