# Beside MPI, an abort did not end the job

**Found by** a tester of the clients.

**How it showed.** After `halyard.init(MPI.COMM_WORLD)`, one rank called `halyard.abort(7)` while the others were in a barrier, and the job hung. Under MPICH, `shmem_global_exit` after `MPI_Finalize` left the computing PEs running.

**Cause.** A job from an allgather callback had no way to its launcher, so the abort did nothing. Python then neither finalized nor resigned, and mpi4py waited in `MPI_Finalize` for ranks that waited for the caller. And MPICH's `mpiexec` stops listening to a process that has finalized MPI.

**Fix.** Such a job sends its abort over MPI's own PMI socket, or through PMIx. Python resigns at exit after an abort. A PE that is still running 3 s after a global exit ends itself.

**That fix ended healthy processes,** as a tester who tried to break it found. After `halyard_finalize` with no `shmem_finalize`, the thread took whatever was mapped at the heap's old address for a notice, and exited, with status 0
for the value 1.0. The word now counts only while a seal follows it. `test_memory_that_is_used_again_after_halyard_finalize_is_no_notice_of_an_exit`, in `shmem.Lifecycle`, shows it.

**Open,** and [a stated limit](../../docs/semantics.md#conditions), which `known_bug.abort_after_mpi_finalize` shows. In part: `halyard_abort` after `MPI_Finalize`, under MPICH. The launcher gives a process one connection, and that has ended. The ranks would have to pass the abort on and end themselves, but the core library never ends a process.

**Attempts,** with MPICH 4.0.2 and three processes, on one proxy and on two:

| After `MPI_Finalize`, the caller | Result |
|---|---|
| begins a new session on its copy of the socket | The send fails, since the proxy has closed it. |
| exits with an error, or kills itself | Others run on. |
| sends its proxy `SIGINT`, `SIGTERM` or `SIGUSR1` | The others run on. |
| sends its proxy `SIGPIPE` | That proxy's processes are killed, with status 9. Those of the other run on. |
| aborts over a session that a relay has kept open: a thread behind `PMI_FD` answers MPI's `finalize` itself, and passes it on at exit | The job ends with the right status. But if a rank ends with `_exit(0)` or `exec` after `MPI_Finalize`, the proxy takes it for a crash, and kills the healthy ranks of a correct program. |

A relay in a process of its own would outlive those, at the price of a child beside every rank of every MPICH job; that was not tried. Ranks that ended themselves would not end those outside the communicator.

**Tests.** `launch.OpenMpi` and `launch.Mpich`: `test_so_it_does_in_a_job_that_was_started_from_a_communicator` and `test_a_global_exit_ends_every_pe_though_the_launcher_does_not_hear_of_it`. In Python, `test_after_an_abort_that_no_launcher_hears_it_resigns_before_mpi_would_wait_at_exit`.

**Cost.** One descriptor. The abort also ends MPI's processes outside the communicator.
