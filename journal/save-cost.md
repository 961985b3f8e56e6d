# What a save costs on small machines

## The problem

With a host lost each minute, 85% of the calm steps needs a save that costs about 0.1 s. [On 1,000 machines of one core](restart-at-size.md) it cost about 1.4 s.
The job is in lock-step, so the cost is the processor time that the save takes from the slowest host.

## The roofline

A host has four ranks of 64³ cells. On those machines [a raw strip cost 1.07 ms and a compressed one 0.72](compression-and-spares-at-size.md#the-model-of-version-01), for both ends and their tunnels. That makes
**about 9.5 ms for each MB, and 0.5 ms for each message.** A copy or a checksum costs a hundredth of that. So only bytes and messages count, and the rest is modelled from them.

| For each host, with 16 + 10 shards | Before | Now |
|---|--:|--:|
| The ranks' arrays | 11.9 MB | 8.4 MB |
| The parts | 11.9 MB | 5.5 MB |
| Sent, and as much received | 19.4 MB | 9.0 MB |
| Pieces and acknowledgements sent | 208 or more | 52 |
| The network's processor time, modelled | 290 ms | 110 ms |

No layout sends less than the parts themselves, since their host may be lost. **Leaving the data shards where they are sends more.** If sixteen hosts' parts are the data of one code, each
parity shard needs all of them, so a host sends its parts ten times, directly or along a chain. A wider code would send 1.4 times the parts in place of 1.63, in twice the messages. Neither was built.

## Each change

32 launchers with four ranks each shared three cores of a busy machine, over a loopback with packets of 60,000 bytes. The code was 16 + 8. These are the launchers' figures for each host and save, over
six saves of `halyard-seismic --size 208x208x464 --noise-sources 1280`. They include what launchers do between saves, which was 7 ms and 70 packets.

| | Processor time, ms | Packets | MB sent |
|---|--:|--:|--:|
| As it was | 73, 82 | 2,140, 3,100 | 16.0, 24.3 |
| No ghost cells, and compressed | 43, 45 | 1,020, 1,290 | 7.6, 9.9 |
| And one message for each holder | 37, 44, 44, 45 | 600 to 830 | 8.8 to 11.7 |

The counters were read while the job ran, and the readings were late by varying times, which is why one version's bytes differ between runs. The sizes below are exact.

**Ghost cells** were 30% of the example's arrays. It now saves the fields of a second grid that has none. That needs no new call, and the promise of a restore stays as it was. Its own directory keeps the earlier layout.

**Compression** treats a field's planes as the halo's codec treats an edge's strips. On three inner blocks after 2,000 steps, with 2.10 MB in their two levels:

| | Bits for each value | ms for each rank |
|---|---|--:|
| The codec, with the ghost cells left in | 19.3 to 21.5, of 1.42 times as many | 1.3 |
| **The codec, without them** | 19.5 to 21.1 | 1.0 |
| With a history of 8 planes, in place of 12 | 20.5 to 21.6 | 0.8 |
| Both levels in one strip | 19.4 to 21.2 | 0.7 |
| The levels' planes in turn | 20.6 to 21.1 | 1.3 |
| [An encoder with third differences along all three axes](trials/three-axes.patch) | 15.9 to 17.1 | 2.7 |
| The same, for one level less the other | 14.9 to 15.8 | |

Three axes would save a fifth of the bytes, or about 20 ms a host, for 7 ms and a second coder. That is half a percent of the steps, so we did not write its decoder [until later](save-at-size.md). Our estimate from its residuals had been 15 bits.
We had hoped for the ratio of 3 to 4 that strips have. A wave is sampled far more finely in time than in space. The rank compresses in place of copying, so its pause is about three times a copy's.
At first a field that never changes, such as a model, moved with the size of the one before it, and so was sent every time. Now such fields go first, from the third save on.
A field that changes in few places still sends everything behind its first change. Files are never compressed, so no format has changed.

**One message for each holder.** A host's parts have the same holders, so the store waits for the last of them. Its window still applies to each part.

**The agreement no longer holds the ranks.** Each was held for one trip up and down the tree, and the cost that the pacer measured left that out. Each now allows itself as many more steps as it made in the
last quarter of a second, up to 16, and the save is ordered for the step after the greatest of those.

**Giving way is gone.** Ranks slept until the commit, or until their store had been idle for 0.1 s. That put the leader's round trips into the cost, and any cold route.
[On four hosts it had always lost](checkpoint-pacing.md#giving-way-to-the-store), and on sixteen a blocking save had cost the same as one in the background.

**Not tried:** a slower save, which [cost twice as much before](useful-steps.md#the-save-was-too-gentle), and a low priority, which the tunnel's process would not share. Routes need no warming while the
interval is under 30 s, and a cold one now delays only the commit.

With 110 MB on each of three launchers, early in a run and over loopback, a save cost 0.66 to 0.73 s where it had cost 0.72 to 0.82, in three runs each, in turn. So where bytes are cheap, compression gains little.

## On 216 machines of two cores

They were overcommitted, and the job made 38 steps a second. In one run of 224 s, **a save cost 0.21 s,** with a standard error of 0.03 over 26 saves, and took 0.8 s. The old code was not run on those machines. On 24
others, which made 150 to 175 steps a second, it had cost 0.20 s with the narrow code. Three silent losses left 85.5% of the steps, which would be 82.5% with one each minute.

**The saves came every 8.6 s, where rank 0's own figures called for 5.3 to 7.1.** The members went by the greatest of their costs and times. Each cost is a small difference of two noisy times, so the greatest of 864 is too high.
We had only rank 0's figures, so we cannot say whether that or the floor of three times the longest save set the interval. They now go by the means, but never by less than any member's own processor time.
By Young's formula an interval of 5.5 s in place of 8.6 gains 1.3% of the steps.

Each loss also stood the job still for 4.1 s. About 0.45 s of that could go if the set-up ran while the lost host's lease runs out. That was not tried, since a set-up may write files.
