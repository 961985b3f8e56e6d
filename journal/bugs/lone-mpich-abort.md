# MPICH 4's abort of a lone rank restarted the job

**Found by** a model tester of [the other aborts' fixes](aborts-that-were-misjudged.md). Script: `mpich-abort-of-a-lone-rank-restarts-the-job`.

**How it showed.** In a job of one rank with `--restarts`, `MPI_Abort` with 7 restarted the job, which ended with 0.

**Cause.** For a communicator of one, MPICH 4 sends its launcher nothing, and calls `exit`.

**Fix.** This page had said that the library sees just what it sees of `exit(7)`. But its exit handler runs inside that call. If a lone rank's stack then has `MPI_Abort`, it tells the launcher of an abort.

**Test.** A case of `launch.AbortsBesideMpi`.

**Cost.** One walk of the stack as such a rank exits.

**What is left.** An abort before `halyard_init`, or in an MPICH that is linked statically and exports no names, still counts as a crash. `known_bug.early_lone_abort` shows the first.
