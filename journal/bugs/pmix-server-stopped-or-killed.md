# A stopped PMIx server hung the job, and one that died in the first start ended it

**How it showed.** After a `SIGSTOP` to `halyard-pmix` alone, the ranks stayed in `MPI_Init` or `MPI_Finalize`. After a `SIGKILL` before its first answer, the job ended with its restarts unused.

**Causes.** The launcher timed only its ranks' stops. And it took any end of a server that had not answered for a mistake in the installation.

**Fix.** The launcher is the server's parent, so the kernel tells it of a stop, and it continues the server at once. Timing the stop and killing the server would have needed a timer, and cost a restart or the job.
A mistake in the installation is now only a server that cannot be run, or that says why it cannot serve. Any other end is a loss, until all the host's ranks have finished with it.

**Tests.** Three in `launch.ServingPmix`. Without the fix two hung, and the third's job failed.

**Cost.** A server that the dynamic loader cannot start uses up the restarts before the job ends.

**A server that a debugger or a cgroup's freezer held** was still waited for, since its parent hears of neither. The launcher now asks it for an echo each second. It is lost once the launcher has run for `HALYARD_STARTUP_TIMEOUT` without one,
unless there is no failure timeout. A fourth test in `launch.ServingPmix` shows that.
