# Fresh strips, between far caches

## The problem

We had tuned on *stamped* strips, in which one word in 4 KiB is written and read. Real strips are *dense*. With 27 ranks on shared memory, stamped
strips made 29,000 steps a second and dense ones 2,500, for the peers as for us, and we had taken that for the price of touching every byte.

It is not. We found out by accident, in a sweep over strip sizes that was looking for cliffs. Forcing [the depot](retained-copy.md#the-depot) on, which adds
a trip through memory, made the dense exchange over TCP 44% *faster*. The machine's 32 cores lie on several dies, though it reports one cache. Our
explanation is that a line which a far core has read must be taken back from it before it is written, and that this costs more than memory does. There are no
hardware counters on that machine, so we could not confirm it.

All figures are steps a second on an otherwise idle machine, the variants taking turns; medians of six runs unless it says three.

## Over TCP: stage every large put

The variants are in commit `3378bc5`. 27 ranks, blocking puts, dense:

| Strip, bytes | The kernel copies, and so do we | An ordinary copy to the depot | **A streamed copy to the depot** |
|---|---|---|---|
| 24,008 | 4,172 | 3,946 | 4,304 |
| 50,008 | 2,487 | 2,502 | 3,035 |
| 65,536 | 1,553 | 1,884 | 2,392 |
| 100,008 | 763 | 1,101 | 1,325 |
| 65,536, stamped | 1,925 | 2,078 | 2,883 |

It takes both halves. A streamed copy without the depot made 1,386 against 1,763. The halo object lends its strips and needs no copy at all, and yet it gains from making
one: 2,441 against 1,940. But a small job, whose strips do stay in a near cache, loses:

| Halo object, dense | 2 ranks | 4 | 8 | 12 | 18 |
|---|---|---|---|---|---|
| 24,008 bytes: staged, over not staged | 0.67 | 0.88 | 0.91 | 1.01 | 1.04 |
| 65,536 bytes | 0.98 | 1.04 | 1.17 | 1.21 | 1.22 |

So a put of 32 KiB or more is staged when the host's ranks send over a twelfth of the cache [in a round](../src/memory/working_set.h). That fraction is fitted to this
table, and to one processor. A lent strip is not staged in a slow rhythm, where it cost 6% more CPU (542 µs a step against 510).

| Before and after, three runs each at least | Before | After |
|---|---|---|
| Blocking puts, dense | 1,605 to 1,902 | 2,557 to 2,718 |
| The halo object, dense | 1,971 to 2,109 | 2,335 to 2,778 |
| The same, `--uneven --shuffle` | 1,520 to 1,610 | 1,719 to 1,840 |
| A 64 MiB put, ms | 23 to 24 | 16 to 18 |
| **The price:** what the hottest rank of `incast` takes in, GB/s | 4.1 | 3.4 to 3.7 |

Strips of 300,000 bytes and more gain nothing, as they soon fill the depot. One of 4 MiB did not help them.

The same sweep showed a dip around 12,000 bytes, where a strip cost a peek, an `ioctl` and a read in order to save a small copy. Frames of up to 32 KiB now take one read,
which gave 2% to 8% there.

## On shared memory: time both ways

[Streaming](nontemporal-stores.md#when-to-stream) was used only when the strips outgrow the cache, because below that it takes stamped strips from 26,000 steps a second to 9,000.
The sizes are the same in both cases. What differs is whether the neighbour reads the lines, and how far away it is, and the sender is told neither.

| Option | |
|---|---|
| Always stream | A third of the speed where few lines are read. |
| A setting, or a hint in the API | OpenSHMEM has no place for one, and the answer depends on where the ranks happen to run. Not built. |
| A fixed limit on a copy's time | Wrong on any machine whose memory is slower than its caches are far. Not built. |
| **Time both ways, for each neighbour** | [Chosen](../src/memory/copy_trial.h). Eight copies each way in every 512, and none streamed while stores are quick. |

| Dense, unless it says stamped; three runs | Before | After |
|---|---|---|
| 27 ranks, the halo object | 2,290 to 2,778 | 5,513 to 6,101 |
| The same, `--uneven --shuffle` | 2,069 to 2,297 | 2,348 to 2,823 |
| 8 ranks | about 5,000 to 6,700 | about 13,200 to 14,500 |
| 2 ranks | about 28,500 to 33,500 | about 30,200 to 33,000 |
| 27 ranks, blocking puts of 12,008 bytes (medians) | 11,148 | 26,304 |
| The same, of 2,104 bytes | 53,768 | 85,444 |
| 27 ranks, stamped (six runs) | 27,780 to 31,100 | 26,460 to 30,850 |

Open MPI's own shared memory made 2,203 with dense 64 KiB strips, in a series in which we made 5,089. Puts under 2 KiB were not tried.

We had warned ourselves against [rules that read a clock](nontemporal-stores.md#when-to-stream), because their own decision changes what they see. The trial throws away each way's first four
copies for that reason. That is enough for up to two strips a step to each neighbour. With more, its stores meet lines that streaming has left cold, so a neighbour that stops reading
may go on being streamed to. That was not measured.

## Wrong guesses

- That the depot is slower in a quick rhythm. The run that showed it used an ordinary copy there, since streaming was then kept for slow rhythms too. Each half had been tried alone, and
  rejected for a good reason.
- That a copy which is not needed cannot pay.
- That the stamped exchange was a fair stand-in for the dense one. It hid a factor of two.
