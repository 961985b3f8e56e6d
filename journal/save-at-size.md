# A save at size: fewer bytes, and who carries them

With a host lost each minute, [84% of the time of 490 machines was useful](where-the-time-goes.md). A save cost 0.25 s and was committed after 1.07 s, where the aims are 0.1 and 0.6.
One machine set the pace nine tenths of the time, so a save costs what it costs that machine.

## Is it TCP?

By [the model](save-cost.md#the-roofline) a save's traffic takes 110 ms of a host's two cores. Is the rest TCP's, the slowest machine's, or ours?
One machine has no tunnels, so we asked 32 two-core machines, the fewest that use the wide code. [Each sent a save's bytes over bare sockets](trials/save-traffic.patch), eight times in each way, in turn.

| For each host | Holders | MB | Until the median host is done, ms | The last | Processor ms, beyond idle |
|---|--:|--:|--:|--:|--:|
| As it was, with BBR | 26 | 9.0 | 124 | 172 | 61 |
| CUBIC; Reno; buffers of 4 MiB | 26 | 9.0 | 138; 128; 129 | 165; 164; 181 | 58; 60; 59 |
| **Parts of 14.6 bits a value** | 26 | 6.2 | 81 | 102 | 43 |
| And 8 + 7 shards | 15 | 7.1 | 71 | 114 | 43 |
| And 4 + 1 | 5 | 4.8 | 46 | 89 | 33 |
| And one copy | 1 | 3.8 | 28 | 89 | 25 |
| The messages alone | 26 | 0 | 22 | 35 | 18 |

We had suspected BBR's pacing, and were wrong. A MB costs 5 ms, and a message and its answer 0.7 ms. So a wider code would lose, and the last host gains little from a narrow one.
That ended the idea of cheap saves between wide ones, which would also have needed two meanings of "saved". The launcher takes another 38 ms: 9 for copies, 10 in the kernel, 3 for parity, and 4 for checksums and the cipher.

## Fewer bytes

The blocks have 64³ cells and two time levels. They are from the example's layered model, filled with waves, at steps 700, 2,000 and 6,000. The first table is an estimate of bits for each value of the first level, with an ideal scale.

| Least squares over | Weights | Sea | Sand | Shale | Salt |
|---|--:|--:|--:|--:|--:|
| Half a ball, inside the block | 28 | 21.6 | 20.1 | 18.4 | 16.3 |
| | 128 | 18.6 | 15.8 | 13.9 | 11.4 |
| A cube that ends at the cell, inside the block | 26 | 20.2 | 17.8 | 15.8 | 13.7 |
| | 63 | 19.0 | 15.7 | 14.6 | 12.3 |
| **A filter of 4 along each axis in turn,** inside the block | 12 | 16.6 | 14.8 | 14.2 | 11.4 |
| The same with the block's faces | 12 | 17.0 | 15.1 | 14.5 | 12.1 |
| Filters of 12 | 36 | 16.8 | 14.9 | 14.5 | 12.0 |

We had expected a round stencil to win, since the band is a ball. But twelve weights in three filters reach 124 cells, and we think that what is left is the solver's own rounding. So the limit for such predictors is about 14 bits.

**The real coder,** `src/codec/volume_format.h`, over 18 blocks. The times are for a rank's 2.1 MB, on a busy machine.

| | Mean bits | The worst block | Encoding with AVX2; AVX-512, ms | Decoding |
|---|--:|--:|---|---|
| By planes, as it was | 21.0 | 23.3 | 2.7; 2.3 | 2.4; 1.9 |
| Three filters, fitted to 32 patches | 15.3 | 17.2 | 2.7 with AVX-512 | 2.5 |
| **And the second level less a share of the first** | 14.6 | 16.3 | 4.3; 3.2 | 3.9; 2.8 |
| Filters of 3; 5; 6 | 15.1; 14.5; 14.6 | 17.4; 16.2; 16.2 | | |
| One round of fitting; six; 96 patches | 14.7; 14.6; 14.6 | | | |
| Widths from a running mean of the errors, and an escape of 10 zeros | 15.0 | 16.5 | | |
| One shot's wavefront among zeros: by planes; now | 9.5; 7.4 | 24.5; 19.1 | | |

- **The decoder needs each value before the next.** So each row has a lane, which runs one value behind the row before. That takes a transposition, a sixth of the time. The kernel is about 170 instructions for a vector, with no hot spot.
- **The other level is found by trying.** The encoder weighs the last four arrays of the same shape, so no declaration is needed. A peer may write to such an array meanwhile, so its checksum is compared, and the brick coded alone if that has changed.
- Each brick has a checksum of its values, so a decoder that computed other bits would refuse the checkpoint.
- A flag in the layout says which entries are coded so. Older parts lack it, and open as they did. Arrays that are marked as a field have it too, so Python's and Fortran's are compressed at last. Those behind a pointer are not, since they must be restored last.
- Fields of two dimensions, or with an axis under 16 cells, still go by planes.

### On a quick network it lost

Six hosts with 275 MB each shared four busy cores, over a network inside one machine. These are three saves of one run in each way.

| | Pause, s | Steps lost, s | Sent, in states | Processor seconds for each GB | Peak memory, in states | Restoring, s |
|---|---|---|--:|---|--:|--:|
| By planes | 0.42, 0.33, 0.45 | 0.6, 0.4, 0.4 | 0.58 | 2.9, 2.2, 2.5 | 3.5 | 0.5 |
| As volumes | 0.75, 0.82, 0.96 | 0.9, 0.8, 0.9 | 0.41 | 3.6, 3.8, 4.3 | 2.9 | 0.9 |

A brick's short rows miss the cache, which was a third of the time. Prefetching them from the kernel gained only 5%. Volumes pay where the rest of a save costs about three times the pause of planes.
**So a field of 16 MiB or more goes by planes until a save has cost four times its pause,** and from then on as a volume. The job above then stayed with planes. Behind a link of 400 Mbit/s another changed at its third save, which took 3.5 s in place of 4.3.
The runs on real machines below were made before this rule. The one with 64 MiB would have changed, since its saves cost over five times their coding.

## Who carries them

What does a save cost if the hosts that set the pace are *relieved* of their shards? One machine cannot say, since its launchers are all alike.
We asked 128, the fewest on which holders can move by three places and still survive a third of the ring. [One job took four ways in turn](trials/save-ways.patch), four saves at a time, at 48 steps a second.
A host asks for relief when under 30% of its time is idle. Three to fourteen did, and one of them always, with 56% stolen.

| 512 ranks, and 32 to 34 saves in each way | It costs, s | Committed after, s | Lost by Young's formula, beyond the standstill |
|---|--:|--:|--:|
| By planes | 0.180 ± 0.028 | 0.68 ± 0.03 | 9.1% |
| The new coder | 0.173 ± 0.020 | 0.62 ± 0.02 | 8.8% |
| **And saturated hosts hold no shards** | 0.140 ± 0.019 | 0.57 ± 0.02 | 8.0% |
| And [a neighbour spreads their parts](trials/deputy-spreads.patch) | 0.172 ± 0.030 | 0.82 ± 0.03 | 9.1% |

Each step is only one or two standard errors, and smaller than the 30% and 40% that we had calculated. The first and third rows differ by three in the time.
We had expected most of the neighbour, since the slow host then sends 3.8 MB in one message. But the second hop delays the commit by a quarter of a second, and the cost did not fall. We did not find out why.

The relieved hosts are part of the layout, so every rule about holders is as it was. The list changes just after a commit, and at most once in four saves. Nobody is relieved if more than an eighth ask, as where ranks spin, or [without room at its stand-ins](bugs/relief-without-room.md).

A second job, which still had the neighbours, lost two hosts in 95 s and gave the first one's checksums. Both losses came late in an interval, so only 79% of its time was useful.

## 64 MiB on each rank

What is useful on sixteen machines with 32 such ranks? Sixteen more ran the job with no saves, and gave the same checksum. Both made 8 steps a second, half as many as [the first time](useful-steps.md#the-table), since each set had a machine at half speed.

| | Before | Now | Aim |
|---|--:|--:|--:|
| A save costs; takes | 1.4; 2.4 s | 0.90 ± 0.10; 1.5 s | |
| Useful, over 254 s with three losses and one move | 66% | **67.5%** | 80% |
| The same without the first minute | | 78.1% | |
| By Young's formula, in a long run | 67% | 74% | |

An earlier run, which we stopped after 161 s and two losses, had 60.4%. In both the first loss cost 35 to 38 s, since the interval was still that for a loss each ten minutes.
Starting from one minute would cost every calm job eight more saves, so the pacer is unchanged. `seconds_between_failures` avoids it.

## What stands in the way

**The standstill is 6% by itself,** and the leases set most of that. So 88% needs a save under 0.08 s, and 91% one under 0.01 s. The slowest host's own coding and sending, with bare sockets, is about 0.1 s. With 64 MiB, 80% needs 0.4 s,
and a typical host's work is that much: 0.16 s of coding, 0.35 s in its tunnel and 0.25 s in its launcher, on two cores.

| Not built | Why |
|---|---|
| Relief on under 128 hosts | With one host left out of the spacing, 4 + 1 still survives a third of the ring, and 64 MiB would gain 5 points by calculation. But half the shards move at each change, and we had no machines left to measure it. It is the next thing to try. |
| Fewer copies in the launcher, and all parity in one pass | About 7 ms of a host's 97 |
| Sending in the gaps between steps | The host that sets the pace has none |
| Spreading during the vote | That host's snapshot is the last, so it would gain 0.04 s |
| Calling the holders before the first save | It costs a job 1 to 3 s once, on over 256 machines, whose routes go cold |
| Survivors keep their work, and only the lost ranks repeat theirs from logged strips | A spare would repeat a step in about 3 ms where the job takes 25, so saves could be rare, and about 90% be useful. But no rank survives a restart today. |
