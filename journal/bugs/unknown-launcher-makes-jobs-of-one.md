# Under a launcher that leaves no sign, each process is a job of one

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open until `d20d084`.** In part (K22): under a launcher other than `halyard run`, or across a change of user. No design can do more there.

**How it showed.** `halyard run -n 2 -- env -i ./program` ran rank 0 of 1 twice, and exited with 0. So did a wrapper that closes the descriptors too, as `sudo` and Python's `subprocess` do.

**Cause.** `halyard_init` looked for a launcher only in the environment. It was argued that such a process sees just what one that was started by hand sees. That was wrong twice: it may still have its socket
to the launcher, and it has the launcher among its ancestors.

**Fix.** The launcher names its end of that socket, and a process that is about to start alone looks for it. The launcher's own child is a rank for certain, and `halyard_init` fails. A later descendant
may be a helper that a wrapper runs on purpose, so it runs, and tells the launcher. If the rank then ends with no process having joined the job, the job fails.
A process with no socket tells the nearest launcher among its ancestors, through a file in that launcher's memory: see `bootstrap/lone_ranks.h`.

An Open MPI that does not fall into [the launcher's trap](../exits-and-restarts.md#open-mpi), as version 5 may not, starts each process alone. `halyard_init` now fails if it finds that library
started under `halyard run`, with no `mpirun` between. That was tested with version 4.1 and the trap removed, since Debian 12 has no other.

**What is left, and why no design can do it.**

- *A launcher that sets nothing that Halyard knows.* `./program & ./program & wait` is such a launcher, and it is also how two jobs of one are rightly run side by side. The processes, their
  environments and their ancestors are the same, so whatever refuses the first refuses the second.
- *Another launcher, with a wrapper that clears the environment.* `mpirun -n 2 env -i ./program` is likewise the way to run a farm of independent tasks, since with the environment they would be one job.
- *A wrapper that also becomes another user, other than root, or enters another namespace of process ids and [replaces both output streams](jobs-of-one-in-a-namespace.md).* The process has no secret, no descriptor, and no right to the launcher or no sight of it.
  To the launcher it is a stranger, whose word must not fail a job.

A program can check `halyard_size`.

**Test.** `launch.ClearedEnvironment`, `launch.ClosedDescriptors`, and `test_so_is_one_whose_mpi_init_lets_it_start_alone` in `launch.ServingPmi`. What is left: `known_bug.no_sign_of_the_launcher`.

**Cost.** To run jobs of one under `halyard run` on purpose, remove `HALYARD_LAUNCHER_FD`, `HALYARD_RANK`, `PMI_FD` and `PMI_SIZE`, and not the whole environment.
A process that starts alone lists its ancestors' descriptors once.

**Open,** with no fix. Each case above has a right twin whose processes see the very same, so any rule that refuses one refuses the other. Only the user could tell them apart, as by an option that demands a size, and a program can already check `halyard_size`.
The same holds for [an Open MPI 5 program that never calls Halyard](open-mpi-5-runs-alone.md), behind a wrapper that hides its warning: to the launcher it is a plain command that exits with 0.
