# Where shards and votes go after losses and growth

## The problem

A new job spreads each part's shards, and its 31 votes, evenly round the ring of hosts, so that it survives a lost rack. Neither stayed so.
[The shards of a vacant place](bugs/second-small-rack.md) all went to the next free host, and [the first keepers](bugs/grown-job-and-its-first-rack.md) kept their votes for ever.
Every test of the promise had used a new job.

## Shards

| Option | For | Against |
|---|---|---|
| The next free host, as it was | A loss moves the least | It breaks the promise, and piles shards on one host |
| Always close the ring up | It is exactly a new job's layout, and the least code | One lost host of 1,000 moves nearly every shard, ahead of the next save. Not built. |
| Close it up beyond some number of vacancies | Simple | No number is right: 4 + 1 on 19 hosts has one place to spare, and 16 + 10 on 1,000 has 74. Not built. |
| **Stand-ins, and the closed ring for each part that they would leave unsafe** | The promise is checked, part by part, by the function that places them | Two layouts |

A vacant place is now treated as a relieved host already was: one of the next three hosts stands in, chosen by the shard's number. If there is none, or if some run of under a third
of the hosts that are left would then have more holders than may be lost, that part is laid out on the ring without its vacancies. That is a new job's layout, so the rule needs no proof of its own.
A spare takes a lost host's place at once, so none of this touches a job that has spares.

By calculation, with one rank a host and no spare. "Busiest" is the most shards on one host, over the mean. Each cell is before, then after.

| Hosts, and adjacent ones lost | Shards that move | Busiest | Longest run survived | Promised |
|---|--:|--:|--:|--:|
| 18, 1 | 10%, 13% | 1.9, 1.6 | 5, 5 | 5 |
| 18, 5 | 47%, 76% | 2.2, 1.1 | **2**, 4 | 4 |
| 64, 1 | 3.1%, 3.1% | 2.0, 1.5 | 22, 21 | 20 |
| 64, 16 | 44%, 97% | 1.9, 1.0 | **9**, 17 | 15 |
| 1,000, 1 | 0.2%, 0.2% | 2.0, 1.3 | 406, 405 | 332 |
| 1,000, 3 | 0.6%, 0.6% | 3.9, 2.9 | 404, 404 | 332 |
| 1,000, 50 | 10%, 97% | **35**, 1.0 | 357, 387 | 316 |

We had expected the pile to matter only for safety. But with 50 of 1,000 lost the promise still held, and one host was given 35 times its share of shards, in memory.
So the repair that now moves ten times the bytes should end sooner, since its busiest host receives a thirty-fifth as much. That was not timed.
Working out one part's holders in a ring of 1,000 with a vacancy takes 6 µs, from 1.

A part on the closed ring spares no relieved host, since the room for relief is checked only at the three places that follow one.

## Votes

Dealing the votes anew at each change would match a new job exactly. But with no spare every loss shifts the ring, so most votes would move, and often the leader's, in the middle of a restart.
Giving each free vote to the host that is farthest from any keeper moves none, and does nothing for a job that has grown.

So the hosts that stay are cut into 31 equal arcs. A free vote goes to an arc that has none. The present keepers stay unless some run of under a third of the hosts would have over 12 votes,
which is the most that it can have if each arc has one. Then each arc keeps only its first keeper, and the leader is usually first of all. A new job has up to 11 in such a run, and 16 would end it.

The rule is a pure function whose result is its own fixed point, so the keepers change once for each change of the hosts. The test asserts that.
