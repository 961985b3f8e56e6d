# A cut that spread cost healthy hosts, and with them the checkpoint

**Found by** the review of `1ca4a8b`, which wrote the script.

Under a third of 64 hosts were cut off over 4 s. The healthy hosts that met the cut first were evicted too, which was more than the checkpoint survived (`spreading-cut-loses-the-checkpoint`, K87).

**Cause.** No choice of the loser is right here. When the answer is due, an early healthy host has lost a third of the job, and so has each faulty one. But an evicted process still has its shards, and they died with it.

**Fix.** It copies them to a file in memory and leaves that with its launcher. A restore that finds too few shards asks every launcher for its rank's file, and tries again. The first attempt asked only the
replacement's own launcher, and failed, since an evicted host yields to a spare. The healthy ranks are still evicted and replaced.

**Left shards could pile up,** since each new one kept all the rest for two more start-up timeouts. A launcher now keeps two generations of an object at most, and drops them when a replacement has saved.

**The script then timed out in some runs.** A host on the wrong side offered its shards just before the cut reached it, and the restore waited 16 s for the fetch. An offer now counts only if it is repeated after the search has begun.
A cut that comes during the fetch itself still costs those 16 s.

**Tests.** `checkpoint.Evicted`, `moves.Pauses`, `moves.WholeGroups`. `LeftParts` in `launch` has the bound, and fails if that is taken out.
Against `1ca4a8b` every case of the first three fails, but for the one of a machine that has gone since its offer.

**Cost.** The copy delays the evicted process's exit. If no replacement ever saves, its launcher holds the memory for `HALYARD_REJOIN_TIMEOUT`. A checkpoint that really is lost is reported up to 0.4 s later.
