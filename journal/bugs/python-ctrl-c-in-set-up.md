# Ctrl-C in `init` or `finalize` ended the process without an exception

**Found by:** not recorded.

**Closed,** with a limit that is MPI's: while `init(comm)` waits inside its `Allgather`, Ctrl-C ends the process with status 130, and raises nothing.

**How it showed.** While a rank waited in one of these calls for a peer, Ctrl-C ended it with status 130. No `finally` or exit handler ran, and buffered files were lost.

**Cause.** The binding ends a blocked call with `halyard_resign`, which refused while another thread was in either.

**Fix.** `halyard_resign` now reaches a process that is in `halyard_finalize`, which then fails like any other call. In `halyard_init` there may not yet be a job to resign from, so the waits for the launcher, for PMI, for PMIx
and for admission look ten times a second whether the start-up has been abandoned. At first the wait for the world's connections was left out, and Ctrl-C was ignored there.

**What remains.** MPI has no way to end a blocking call. An `Iallgather` could be polled, but MPI does not match it with the `Allgather` of a rank in Fortran or C. Making the call on another thread would break an MPI that allows only the main one,
and mpi4py would then call `MPI_Finalize` at exit with that call under way. The binding ends the process, which is more than Ctrl-C does in any other call of mpi4py.

**Cost.** Those wake-ups. A process that has resigned inside `halyard_init` cannot join another job.

**Tests.** `python.Interrupts`. `python.CtrlCInMpi` has the limit.
