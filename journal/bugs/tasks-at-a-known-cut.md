# Each MPI task waited a minute at a cut that was known

**Found by** a model tester of [the watch on MPI's sockets](cut-that-only-mpi-crosses.md): `every-mpi-task-waits-a-minute-at-a-known-cut`.

**How it showed.** Task 0 got past a cut in two quick restarts. Task 1 was placed across it again, stood in `halyard_init` for 60 s, and then spent two restarts.

**Cause.** A cut was forgotten with its task. An MPI task gets no relay, and only a restart takes an observer that it never hears for cut off: a first start waits, since routes may be slow to open.

**Fix.** The record keeps the latest cuts that tasks have met. A task is placed without one end if the free slots allow. One that must span a known cut starts as a restart does.
Nothing says when a cut has healed, so no task waits for better slots.

**Tests.** `KnownCuts` in `record_rules`, and `pmi.TasksAtACut`.

**Cost.** The record and the ranks' welcome each gain a field. A task that must span a cut still spends restarts on it.
