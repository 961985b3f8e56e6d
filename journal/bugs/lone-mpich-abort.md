# MPICH 4's abort of a lone rank restarts the job

**Found by** a model tester of [the other aborts' fixes](aborts-that-were-misjudged.md). Script: `mpich-abort-of-a-lone-rank-restarts-the-job`.

**How it showed.** In a job of one rank with `--restarts`, `MPI_Abort` with 7 restarted the job, which ended with 0.

**Cause.** For a communicator of one, MPICH 4 sends its launcher nothing, and calls `exit`.

**Open.** The launcher and the library see just what they see of `exit(7)`, which must restart the job. Only MPICH's wording on the standard error differs, and reading that would be a guess. Call `halyard_abort`.

**Test.** `known_bug.lone_mpich_abort`. Its control is `launch.AbortsBesideMpi`.
