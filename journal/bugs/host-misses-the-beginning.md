# A host that was cut off as the job began never started its ranks

**Found by** the outside check of the promises.

**How it showed.** The audit's `host_misses_the_beginning`: with three rendezvous addresses, a host was cut off for 4.5 s just as the last one came. The other ranks then timed out in `halyard_init`, and were started again for ever.

**Cause.** It came back through a hub that did not know it as one of the first hosts, and so joined as a spare. The first placement still gave it its index. A launcher started ranks only at the beginning,
or for a later placement than the first, and nobody replaces a host that answers.

**Fix.** A launcher that came as a spare follows the first placement too.

**Test.** `SpareTakesIndex.AndStartsItsRankThoughThePlacementIsTheFirst`.

**Cost.** None.
