# A job ends if a host is lost while no rank is left to notice

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open until `d20d084`.** The last part of K96. Every rank of the other hosts crashes, within about 3 s of a host's loss. Their replacements are never admitted, no spare takes the host, and the job ends with status 1. Nothing wrong is computed,
and no checkpoint in memory could have outlived those crashes.

It takes no crash if the whole network is down for some seconds, or most hosts are paused, which puts every rank out. A host that is lost then, or just after, ends the job too, and with it the shards that those ranks have left with their launchers.

**Why.** Only a member can admit a replacement or give a verdict, and there is none. Replacements start the job afresh only if every rank was seen to exit. The lost host's may be alive behind a cut, and
[still act as the job](../membership-heartbeat-vector.md#one-side), since exits do not count against them.

**An attempt that failed.** When no launcher had a member, a majority of them took the hubs' word that the host was lost, and gave its index to a spare. The spare waited 5 s, longer than a lease, and then started its ranks
as if it had seen their predecessors exit. The test below passed. But then, on four machines made of namespaces and with each rank in a group of its own, ranks 0 and 1 were killed, and host 2 was cut off 0.5 s later.
Rank 2 had heard of both exits, so it was a majority by itself, and its lease never ran out. It was still stepping 55 s later, beside its replacement. That is worse than a job that ends, so the change was dropped.

**A second attempt.** A rank whose majority rested on exits also needed a lease of 8 s, which its launcher renewed each second by asking a majority of the launchers. The spare waited 9 s, and the rest was as before.
The test below passed. On four machines made of namespaces, with each rank in a group of its own, ranks 0 and 1 were then killed, and:

| | As it is | With the launchers' lease |
|---|---|---|
| Host 2 loses its power at the same moment | No rank steps again. | All three step again after 44 s. |
| Host 2 is cut off 0.5 s later | Rank 2 steps on. | Rank 2 stops after 8 s, well before its replacement begins. |
| Hosts 0 and 1 lose their power 0.5 s later | Rank 2 steps on. | **Rank 2 is lost** after 8 s, and no rank steps again. |
| Launcher 2 alone is stopped for 10 s, while the replacements take 15 s to start | Rank 2 steps on. | **Rank 2 is lost** after 8 s, and is replaced. |

So it saves a job that has lost all its memory anyway, and loses a healthy rank with its state. It was not kept.

**Why no fix keeps the other promises.** Host 2 receives the same in the second row as in the third. In the third it holds all the living ranks, so it must go on (P43), and therefore it goes on in the second. Hosts 0 and 1 and
the spare receive the same in the first row as in the second, if host 2 is mute from the crashes on and hears for 0.5 s more. There a replacement would run beside rank 2, so they may start none in the first either.
Only something that can switch host 2 off could tell them apart. A job with a checkpoint directory can be started again.

**Test.** `known_bug.no_rank_left`.

**Removed** by [restarting every rank](../restarts.md). The keepers close an incarnation and drop a silent host with no living rank. `launch.NoRankLeft` is the test.
