# A wrong greeting crashed the PMIx server, and a wrong libpmix broke MPI

**Found by** a model that read the journal of 3db911ab, and by a model tester's lead. There are no scripts.

| How it showed, and why | Fix | Test |
|---|---|---|
| One wrong field in a greeting from the same user ended `halyard-pmix`, and so the job. The launcher checked only its length, beginning and name. | It checks each field, and passes on only what a client would send | `launch.ServingPmix`, `pmix_greeting_fuzz` |
| Under another installation's `mpirun`, mpi4py failed to load after `halyard.init()`. Halyard had loaded the system's libpmix, and the loader gives one name only one file. | It loads the file that the process, or else its nearest ancestor, has mapped | `launch.OpenMpi` |

Open MPI 5.0.11's greeting passes. Under its `mpirun` mpi4py now loads, but `MPI_Init` then stops with an error. It does so after any `PMIx_Init`, without Halyard too, so there MPI must start first.
That is **open,** in `known_bug.python.HalyardBeforeOpenMpi5`. It was run with 5.0.11, and is skipped with Debian 12's Open MPI.

**Cost.** A client with an encoding that is newer than `v41` is turned away. Under another launcher, `halyard_init` reads its ancestors' mappings.

**What is left.** A caller of the same user that sends a right greeting passes for that rank. The same lead suspected that Open MPI 5 gets no job key for PSM2. That needs Omni-Path hardware to show or to test, and there was none.
