# Serving PMIx

**The problem.** Since every rank starts again after a failure, an MPI program can recover if the launcher can start it. Open MPI speaks only PMIx,
which `halyard run` did not serve, and Debian's mpi4py is built for Open MPI. Jobs that do not use it must pay nothing, and no other user may be believed.

## Where libpmix runs

Only the last was built. The others were ruled out by reading libpmix 4.2.2.

| | |
|---|---|
| In the launcher | Its threads, leaks and crashes would be the control plane's. One server would outlive many killed incarnations, and it reads a greeting with a blocking call. |
| In a process that is started before the ranks | `PMIx_server_setup_fork` wants this. But every job would wait for libpmix to load the machine's topology. |
| Only if the program links Open MPI | [Misses wrappers and Python](exits-and-restarts.md#open-mpi). |
| **In a process that is started by the first call to a port of the launcher's** | Chosen. The launcher writes the eight variables itself. Each incarnation has a new port, name and process, so nothing crosses to the next. |

## Other users

libpmix 4 has only TCP. Its `native` check compares the user id that the caller *sends*, and `munge` needs a daemon. So the launcher accepts each call,
asks the kernel whose socket is at the other end, and passes the descriptor on. A relay would have left libpmix's own port open, and 4.2.2's listener makes no use of
the `listener` callback. `halyard-pmix` therefore defines `listen` and `accept`, and refuses to serve if its `listen` was not called.

## What Open MPI 4 needed

- PMIx's variables are not enough. Its `schizo` components declare a process a singleton unless they see mpirun, Slurm, Flux or JSM. `OMPI_MCA_schizo=ompi` leaves them out.
  Posing as Slurm would have misled other libraries.
- Its shared memory's files are named by machine, job and local rank, so two launchers on one machine would share them, and killed ranks leave them behind.
  A folder for each incarnation would have to exist before the ranks do, in every job. System V segments have no names, and go with their last process.
- libpmix does not say that one rank has entered a fence. To notice a rank that exits while others wait in `MPI_Init`, the launcher takes a rank to be waiting from its connection to the next complete fence.

## What it broke

MPICH 5.0.2, from conda-forge, aborted in `MPI_Init` on seeing both `PMI_SIZE` and `PMIX_NAMESPACE`. The launcher now sets `MPIR_CVAR_PMI_VERSION=1`.

## MPICH over TCP

The tests of recovery first gave both MPIs TCP between the hosts. With Debian's MPICH 4.0.2 over UCX, three of four printed the right total and then never ended, the calm run among them.
A ring of five ranks with no Halyard in it, under MPICH's own `mpiexec` with `UCX_TLS=tcp,self`, stayed in `MPI_Finalize` until it was ended 4 s after its start, in four runs of four. So that MPICH is tested over shared memory.

## An abort that was a lost host

With conda-forge's Open MPI 5.0.11, `test_a_host_whose_connections_are_reset` failed in four runs of four, with "rank 3 aborted the job with status 14". Version 5 aborts
when a peer's connection is reset, where 4.1 prints a line and waits. PMIx carries that like a call of `MPI_Abort`, which the launcher believed after 0.5 s. A host that is killed whole is given up only after 2 s.

| | |
|---|---|
| Tell the two apart by the status or the text | A guess about each version of each MPI |
| Restart after every abort | No timer, but a program's own abort would be repeated until the restarts ran out |
| **Wait as long as it takes to notice any failure** | Chosen: the silence after which a host is lost, and 2 s more. A real abort ends such a job 3.5 s later than before. |

## Relays

A relay gets Halyard round a cut between two hosts, and nobody fails. MPI's connections are not relayed, so a ring that met the cut hung until the test gave up, after 120 s.
So the launchers of a job that can restart, and whose ranks have started MPI, relay nothing for it. We expected that to be enough, and it was not: a cut evicts nobody unless Halyard itself needs
the pair. With `halyard_connect` for MPI's partners the job restarts twice, moves one end, and finishes. That is with Open MPI 4.1 and 5.0. With MPICH 5.0 the first restart never got as far as a second eviction, in one run; we take it that its `MPI_Init` crosses the cut, before anything of Halyard watches.
Watching every pair would not scale, and MPI does not say which it uses.

## Half a greeting

libpmix reads a greeting with blocking calls, on the thread that serves everybody. A caller of the right user that named the job, and sent less than its header promised, stopped every `MPI_Init`.
A time limit on the socket cured that, but a whole greeting of random bytes around the name then ended the server. So the launcher [checks the greeting](bugs/pmix-greetings-and-libraries.md) itself, and passes on nothing else.

## An ordinary start

`halyard run -n 4 -- true` took a median of 32.4 ms before the port and 32.4 ms with it, in 200 alternating runs of each.

## Later

A checker found that [a stopped or killed server](bugs/pmix-server-stopped-or-killed.md) could hang or end the job, which is fixed. [A cut that only MPI crosses](bugs/cut-that-only-mpi-crosses.md) is now found from the ranks' sockets.
