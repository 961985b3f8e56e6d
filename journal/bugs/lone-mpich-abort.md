# MPICH 4's abort of a lone rank restarted the job

**Found by** a model tester of [the other aborts' fixes](aborts-that-were-misjudged.md). Script: `mpich-abort-of-a-lone-rank-restarts-the-job`.

**How it showed.** In a job of one rank with `--restarts`, `MPI_Abort` with 7 restarted the job, which ended with 0.

**Cause.** For a communicator of one, MPICH 4 sends its launcher nothing, and calls `exit`.

**Fix.** This page had said that the library sees just what it sees of `exit(7)`. But its exit handler runs inside that call. If a lone rank's stack then has `MPI_Abort`, it tells the launcher of an abort.

**Test.** A case of `launch.AbortsBesideMpi`.

**Cost.** One walk of the stack as such a rank exits.

**Second fix.** A lone rank installs that handler as it loads the library, so an abort before `halyard_init` counts too. Its expected failure is now a case of `launch.AbortsBesideMpi`.

**What is left.** An abort in an MPICH that is linked statically and exports no names, or in a program that has not loaded the library, still counts as a crash.
