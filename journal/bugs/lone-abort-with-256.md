# A lone Open MPI rank's `MPI_Abort` with 256 gave status 0

**Found by** a model that read [the other aborts' fixes](aborts-that-were-misjudged.md). There is no script.

**How it showed.** `halyard run -n 1`, without `--restarts`, succeeded after that abort.

**Cause.** Such a rank was offered no PMIx server, so Open MPI simply exited, and the kernel keeps eight bits of a status.

**Fix.** Every rank is offered one.

**Test.** A case of `launch.AbortsBesideMpi`.

**Cost.** A lone Open MPI rank cannot call `MPI_Comm_spawn` under `halyard run`, as the manual already said of all.
