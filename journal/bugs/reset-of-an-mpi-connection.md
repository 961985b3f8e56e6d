# One reset hung an Open MPI job

**Found by** a model tester of [the watch on MPI's sockets](cut-that-only-mpi-crosses.md): `one-reset-hangs-an-open-mpi-job`.

**How it showed.** A router answered one packet with a reset. Open MPI 4.1 printed a warning and waited for ever, though the job had restarts and a spare.

**Cause.** The launcher looked for sockets that go unanswered, and for calls that are rejected. Here the socket had gone, and the network was whole.

| Option | |
|---|---|
| Look for the warning in the output | It depends on the version, and a program may redirect it. |
| Restart when the kernel counts a reset | The count does not say whose it was. |
| Restart when any socket of a rank vanishes | The library's own do, and so do a program's calls to a server. |
| **Follow the connections to MPI's ports** | Chosen |

**Fix.** At `MPI_Init`'s fence the launchers exchange the ports at which their ranks listen, but for the library's. `ResetWatch` follows the connections to those that have carried data both ways at two readings.
One that vanishes while the kernel counts a reset is a cut, unless within 4 s a rank has finalized MPI or a failure has shown. The script's job ends 9 s after the reset.

A model tester of the fix found two false cuts. In `next-mpi-program-of-a-script-is-taken-for-a-cut` the next program had started MPI within those 4 s, so now `MPI_Finalize` ends this watch.
That left the next program unwatched (`reset-hangs-a-scripts-second-mpi-program`). Each `MPI_Init` now begins the watch anew, and its fence carries the ports.
In `finished-host-of-an-mpi-job-is-taken-for-a-cut` a host that had left refused calls, so rejections now count only while a rank runs MPI. MPICH 5 says that it has finished only at its exit, so a host that has left after finishing never counts. `pmi.AfterFinalize` has all three.

A reset in a connection's first second was missed, since the readings could not tell it from the closing of a duplicate call. But the kernel reports each socket that it destroys, with its counters.
One of MPI's counts if it had carried data both ways, and goes with a message unacknowledged: `pmi.EarlyReset`.

**Open.** A reset in that first second is still missed if it takes only Open MPI's greeting, or no message. Its socket has the counters of a duplicate call's: `known_bug.pmi.ResetOfAGreeting`. MPICH has no such fence, and is not watched, but with 5.0.2 the same test restarts and passes. [MPICH 4 aborts](reset-ends-an-mpich-job.md).

**Tests.** `pmi.Resets`, which also resets the library's connections and expects no restart.

**Cost.** One reading of `/proc` at MPI's start. A reset of an idle connection restarts the job too.
