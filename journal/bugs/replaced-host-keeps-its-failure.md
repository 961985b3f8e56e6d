# A replaced host's launcher reported its old failure, though the job ended well

**Found by** the outside check of the promises.

A host was cut off, and a spare took its ranks. The cut healed, and the job ended well 2 or 3 s later. The launcher of the host that was replaced then exited with 1,
and named the failure of one of its old ranks. The others exited with 0, and every result was right. All should have the job's status (P96).

**How it showed.** In the audit's *cuts*, with recovery in place, on busy cores: `tests/audit/run_ring.py cuts FOLDER --seed 32000018`, and `32000135`. Those seeds seldom show it.

**Cause.** A hub tells a launcher that calls again at once that the job has finalized. The new placement has to be asked for, and comes a round trip later, if anyone is left to give it.
In between, the launcher took its ranks, which had failed or were still joining, for ones that could no longer be replaced, and ended.

**Fix.** A launcher that knows of a later placement than its own, or has ranks of which none is in the job, waits up to 5 s before it acts on that news, and asks the holders for their placement meanwhile.
And if a hub has heard from every host that it is done, a launcher that has never said so knows that another holds its index. It drops its ranks, and takes the hub's word as a spare does.
So a 0 still rests on a report from each holder.

The first version of the fix waited only if a rank had exited. The first seed then still failed in 2 runs of 30 on starved cores: there the ranks were joining, and the news came through the launcher's own hub.
It also had the launcher give up an index that its placement still gave it, and a coordinator's question in the next moment crashed it: `SpareTakesIndex.AndCanStillReport*`.

**Test.** `ReplacedHost.*` and `SpareTakesIndex.AndAsksWhether*` in `tests/launch/takeover` give a real launcher the news in that order. `audit.ReplacedHost` runs the first seed.
On four machines made of namespaces, with the job told to stop from 0.2 s before the cut healed to 1 s after, the status was wrong in 41 trials of 80 before the fix, and in none of 83 after it.

**Cost.** If such a launcher does still hold its index, the job's failure is reported up to 5 s later. One that reaches no hub before they have all gone cannot know the status, and exits with 1.
