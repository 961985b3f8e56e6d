# A job ends if a host is lost while no rank is left to notice

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open.** The last part of K96. Every rank of the other hosts crashes, within about 3 s of a host's loss. Their replacements are never admitted, no spare takes the host, and the job ends with status 1. Nothing wrong is computed,
and no checkpoint in memory could have outlived that anyway.

**Why.** Only a member can admit a replacement or give a verdict, and there is none. Replacements start the job afresh only if every rank was seen to exit. The lost host's may be alive behind a cut, and
[still act as the job](../../docs/membership.md#one-side), since exits do not count against them.

**An attempt that failed.** When no launcher had a member, a majority of them took the hubs' word that the host was lost, and gave its index to a spare. The spare waited 5 s, longer than a lease, and then started its ranks
as if it had seen their predecessors exit. The test below passed. But then, on four machines made of namespaces and with each rank in a group of its own, ranks 0 and 1 were killed, and host 2 was cut off 0.5 s later.
Rank 2 had heard of both exits, so it was a majority by itself, and its lease never ran out. It was still stepping 55 s later, beside its replacement. That is worse than a job that ends, so the change was dropped.

**What a fix needs.** The launchers cannot tell that case from a lost host. So a rank whose majority rests on exits would need a lease from a majority of the launchers too. That changes the rules of membership, and a group that
now outlives the other hosts would stop. That has not been tried.

**Test.** `known_bug.no_rank_left`.
