# A wrong greeting crashed the PMIx server, and a wrong libpmix broke MPI

**Found by** a model that read the journal of 3db911ab, and by a model tester's lead. There are no scripts.

| How it showed, and why | Fix | Test |
|---|---|---|
| One wrong field in a greeting from the same user ended `halyard-pmix`, and so the job. The launcher checked only its length, beginning and name. | It checks each field, and passes on only what a client would send | `launch.ServingPmix`, `pmix_greeting_fuzz` |
| Under another installation's `mpirun`, mpi4py failed to load after `halyard.init()`. Halyard had loaded the system's libpmix, and the loader gives one name only one file. | It loads the file that the process, or else its nearest ancestor, has mapped | `launch.OpenMpi` |

Open MPI 5.0.11's greeting passes. Under its `mpirun` mpi4py then loaded, but `MPI_Init` stopped with an error.
It does so after any `PMIx_Init`, without Halyard too: it connects only if nobody has, and otherwise never learns its own name.
**Fixed:** under that launcher, `halyard_init` disconnects once it has the ranks' addresses, and a later `halyard_init` or an abort connects again. That costs one more fence. A child process that speaks PMIx for the rank would have done too, with far more code.
Other servers keep the one session, since some let a process finalize only once. `python.HalyardBeforeOpenMpi5` is skipped with Debian 12's Open MPI. Both orders, a second `halyard_init`, an abort and a crash were run by hand from C with 5.0.11.

**Cost.** A client with an encoding that is newer than `v41` is turned away. Under another launcher, `halyard_init` reads its ancestors' mappings.

**What is left.** A caller of the same user that sends a right greeting passes for that rank. The same lead suspected that Open MPI 5 gets no job key for PSM2. That needs Omni-Path hardware to show or to test, and there was none.
