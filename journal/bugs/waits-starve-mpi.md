# A wait in Halyard kept MPI's messages from leaving

**Found by** a model tester of the clients: `checkpoint-calls-starve-mpis-progress`.

**How it showed.** With no fault, a loop whose steps end in `MPI_Bcast` hung, over MPICH 5 and libfabric.

**Cause.** The call returned at the root with its message still queued, and only the root's next call to MPI would send it. The root waited for a save, which needed the receiver. Any MPI may do that, and Open MPI does after `MPI_Bsend`.

**Fix.** A wait calls `MPI_Iprobe` every 10 ms, if its thread is MPI's main one and no rank is lost. Moving the waits was no cure, since the loop's end and `halyard_finalize` must wait too.

A model tester found that this missed `halyard_init`, and an mpi4py that is imported after it (`init-and-a-later-import-still-starve-mpi`). Both are covered now.

But `halyard_init` gave MPI a turn only every 100 ms, and a turn moves only a few fragments. So a queued message of 128 MiB outlasted its 60 s (`init-moves-a-large-mpi-message-too-slowly`).
After its first 100 ms it now gives a turn every millisecond, and that whole test takes 3 s. Spinning was rejected, since the ranks that are late may need those cores.

**Tests.** `python.WaitingBesideMpi` and `python.StartingBesideMpi`.

**Cost.** In a program that runs MPI, that thread wakes every 10 ms while it waits, and every millisecond in `halyard_init`. MPI may meet a peer's death there, and abort the rank before Halyard has reported it.

**What is left.** MPI does not say whether a turn has moved anything, so the rate is fixed. By estimate, several gigabytes still outlast `halyard_init`, and a tenth of that a group's creation.
Under `MPI_THREAD_SERIALIZED` another thread may be inside MPI, so no call is allowed: `known_bug.python.SerializedMpi`.
A call would be safe in a process with one thread. But after `MPI_Init_thread` a C program has two under Debian 12's MPICH, and three under its Open MPI, and nothing says whose they are. Nor is one made to an MPI that is linked statically, or has neither Open MPI's nor MPICH's interface.
