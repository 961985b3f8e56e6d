# One reset ended an MPICH job that had restarts

**Found by** a model tester of the clients: `one-reset-ends-an-mpich-job`.

**How it showed.** A firewall reset connections between two hosts for 0.2 s. With MPICH 4.0 over TCP, the job ended with "rank 0 aborted the job with status 807030287", and its checkpoints in memory went with it.

**Cause.** MPICH's error handler makes the same request as `MPI_Abort`. The launcher waited for news of a failure, but every host lived, so it believed the abort.

| Option | |
|---|---|
| Follow MPICH's connections, [as Open MPI's are](reset-of-an-mpi-connection.md) | The launcher does not learn its ports, and that watch takes as long as the abort's wait. |
| Restart after any abort if the kernel has counted a reset | The count does not say whose it was, so a program's own abort could be repeated. |
| **Read the abort's code** | Chosen |

**Fix.** MPICH gives its own error code, which is at least 2^19 and ends in the error's class. In a job of several hosts that can restart, class `MPI_ERR_OTHER` now counts as a failure, after the same wait for a better account.
A truncated message or a wrong argument has another class, and still ends the job.

**Test.** `pmi.MpichAborts`, in which a script speaks for MPICH. The tester's real job got the right result in 3 of 3 runs. One then did not exit, as MPICH 4.0 over TCP is known to hang in `MPI_Finalize`.

**Cost.** MPICH's other errors of that class, such as a lack of memory, use up the restarts before the job ends. So does a program's own code that looks like one: one in 128 of those from 524,288 to 2^30.
