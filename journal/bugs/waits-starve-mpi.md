# A wait in Halyard kept MPI's messages from leaving

**Found by** a model tester of the clients: `checkpoint-calls-starve-mpis-progress`.

**How it showed.** With no fault, a loop whose steps end in `MPI_Bcast` hung, over MPICH 5 and libfabric.

**Cause.** The call returned at the root with its message still queued, and only the root's next call to MPI would send it. The root waited for a save, which needed the receiver. Any MPI may do that, and Open MPI does after `MPI_Bsend`.

**Fix.** A wait calls `MPI_Iprobe` every 10 ms, if its thread is MPI's main one and no rank is lost. Moving the waits was no cure, since the loop's end and `halyard_finalize` must wait too.

A model tester found that this missed `halyard_init`, and an mpi4py that is imported after it (`init-and-a-later-import-still-starve-mpi`). Both are covered now.

**Test.** `python.WaitingBesideMpi`.

**Cost.** In a program that runs MPI, that thread wakes every 10 ms while it waits. MPI may meet a peer's death there, and abort the rank before Halyard has reported it.

**What is left.** `halyard_init` gives MPI a turn only every 100 ms, so a queued message of 128 MiB outlasts its timeout (`init-moves-a-large-mpi-message-too-slowly`).
Under `MPI_THREAD_SERIALIZED` another thread may be inside MPI, so no call is allowed: `known_bug.python.SerializedMpi`. Nor is one made to an MPI that is linked statically, or has neither Open MPI's nor MPICH's interface.
