# Starting under other launchers

**One interface.** PMI-1, PMIx, the caller's callback and a job of one are each only an allgather. It runs twice, because a rank must know
whether the job is on one host before it listens, and it must listen before it has an endpoint.

**The secret on one host.** Users of `mpirun -n 4` should not need to make one, and it may never be on the wire. Sending it through the
launcher breaks that, since `mpiexec` may be on a login node. Sealing a copy for each rank makes an allgather grow as the square. So rank 0
puts it in a memory file, and the others read that through `/proc`, which only the same user can.

**Saying goodbye at exit, not at finalize.** An MPI library in the same process uses the same PMI socket, and may need it after Halyard has
finished. These two sessions are the only process-wide state in the room.

**What Slurm showed.** Its PMI-1 server logs a second `init` from one process as invalid and never answers, where Hydra answers it. So under
`--mpi=pmi2` a program that uses both must use the callback. Skipping our `init` would cure only the order in which MPI comes first.

## What was seen under each

| Launcher | What was seen, on one machine with Debian 12's packages |
|---|---|
| Open MPI 4.1's `mpirun`, MPICH 4.0's `mpiexec` | They work, and `make test` runs both. |
| Slurm 22.05's `srun --mpi=pmix` | It works. |
| `srun --mpi=pmi2` | It works. After `halyard_abort`, the status is 137. A program that also uses MPI must use the callback below, since this Slurm never answers a second client in one process. |
| `srun --mpi=none` | With more than one task, Halyard refuses to start, and says which option to give. |
| `srun` of `halyard run`, one task for each host | It works, and is [the way to have restarts and spares](../docs/schedulers.md#slurm) under Slurm. |
