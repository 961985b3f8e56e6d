# Halyard ended the PMI session that MPI had begun

**How it showed.** Under MPICH 5, a program that called `MPI_Init` and then `halyard_init` or `shmem_init` did its work, and then died at exit.

**Cause.** Both speak PMI-1 on one socket, and `mpiexec` closes it at the first `finalize`. MPICH 4 sends its own in `MPI_Finalize`, so ours came second and failed unseen. MPICH 5 sends it from an exit handler,
which ran after the destructor that sent ours.

**Fix.** Halyard sends none if `MPI_Initialized` says yes. The protocol cannot say whether a session was already open, and an MPI that Python has loaded hides its symbols. So ours is also sent only after every exit handler has run.
That alone would cure this bug, but would still hide a missing `MPI_Finalize` from the launcher.

**Test.** `pmi.Session`, with stand-ins for MPI and its launcher.
