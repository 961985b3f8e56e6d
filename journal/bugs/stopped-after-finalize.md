# A rank that was stopped after finalize held the job

**Found by** a model tester of 3db911ab, whose part was the clients. Scripts: `stop-before-mpi-finalize-hangs-the-job`.

**How it showed.** A job with `--restarts` waited for ever, and so did the other ranks in `MPI_Finalize`.

**Cause.** The launcher excused every stop after `halyard_finalize`.

**Fix.** With MPI the usual limit holds. Without it nobody waits for the rank, and a restart repeats finished work, so it has `HALYARD_STARTUP_TIMEOUT` more.

**Test.** `launch.StoppedRank`.

**Cost.** A wrapped rank is polled four times a second after it has finalized.
