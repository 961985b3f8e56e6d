# An OpenSHMEM replacement still passed every barrier, if failures were returned or Fortran was linked

**Found by** a tester of the clients.

**How it showed.** A program that never recovers had failures returned so that it could end tidily, and checked after each barrier. Under `--restarts`, a replacement saw no failure and printed 100 for 400. The job then ended with status 1.
So it was in the default mode, if the program was linked with the Fortran module.

**Cause.** [The first fix](shmem-replacement-skips-barriers.md) ends such a replacement only in the default mode, and only if no loaded code imports a call that recovers. The Fortran module always does.

**Test.** `known_bug.shmem.NeverRecovers`, for the first case.

**Removed** by [deleting recovery in place](../deleting-recovery-in-place.md). No barrier is ever skipped. `test_a_program_with_no_checkpoints_*` in `shmem.Recovery` is the test.
