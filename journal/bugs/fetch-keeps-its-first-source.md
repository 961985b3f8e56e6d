# A fetch kept to the first host that had offered a copy

**Found by** a model tester of 3db911ab, who once saw three notices lose a checkpoint, and by a developer who followed that lead in the simulator. Another model tester then showed the stall on a real job: `stalled-spare-fails-a-resumption-from-copies`.

**How it showed.** Three hosts each had a copy of every part, and all got notice. One of them sent all 48 MiB to the spares, and the others nothing.
Worse, if the first source's disk stalled during a restore, the checkpoint was called lost, though a healthy host kept offering its copy.

**Cause.** A fetch kept one source for each shard. It gave up a silent one only if other *shards* would do, and ignored other offers of the same.

**Fix.** A silent source yields to the next offer of its shard. A host with notice yields to one that stays, or else to the part's own host.

**Tests.** `Damage.AFetchTurnsToAnotherCopyIfItsSourceFallsSilent` and `Damage.HostsWithNoticeEachHandOverTheirOwnParts`, in the store's simulator.

**What no fix removes.** If more hosts have notice than the checkpoint survives, each must send its own ranks' parts before its notice ends.
This is K27, and it is **open**. The bytes exist only on machines that are going, so they survive only if they cross those machines' links in time, and each already sends no more than its own part.
The only other cure is to have sent them earlier, which a shared directory does. Keeping more shards at all times would only raise the number of notices that it takes. `known_bug.notices_that_are_too_short` shows it.
