# A rank's move to its own core could undo a change of affinity

**Found by** the developers, who had listed it by `1ca4a8b`.

By reading (K52). On a host with exactly one rank for each core, a waiting thread confined itself to its preferred core, and then restored its mask. A `taskset` that came between two
of those system calls, or that named that very core, was undone. The restored mask also kept the thread out of a cpuset that grew later.

**Fix.** The move is gone, and the library sets no affinity. Linux has no way to set a mask only if it is unchanged, or to move a thread without setting one, so nothing less would do.

**Test.** `Waiting.NeverSetsAnAffinity`.

**Cost.** [A tenth of the speed over shared memory](../one-machine-losses.md#shared-memory) on such a host, as measured when the move was first removed. `--bind` won it back then.
