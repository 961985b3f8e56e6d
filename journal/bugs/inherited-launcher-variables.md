# An outer launcher's variables were taken for the inner one's

**Found by** a tester of the clients.

**How it showed.** In a shell from `srun --mpi=pmi2`, no program started under Open MPI's `mpirun`: "PMI_FD does not lead to a launcher". And inside a PMIx step of one task, `srun --mpi=none -n 3` ran three jobs of one, with status 0.

**Cause.** `PMI_FD`, and then `PMIX_RANK`, were trusted wherever they were set.

**Fix.** Under `mpirun`, a `PMI_FD` that is no local socket is passed over. A PMIx job of one is refused, as a job with no launcher is, if another launcher's variables count more processes. At first any sign of one would do, and a tester found that this refused true jobs of one.

**Tests.** Two in `launch.OpenMpi`, which set those variables by hand. The tester's first case was run again, but not the second, which needs Slurm.

**Cost.** None.
