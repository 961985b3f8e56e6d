# Saving in the background, and choosing the interval

## Behind the exchange

A save must not delay the strips. TCP has no priorities that we can count on, so the sender limits what it has unacknowledged. A strip then queues behind at most one
window, and a congested link slows the save by itself. The saving thread waits by sleeping, because a library wait would spin and take over the event loop.

The machines and the commit are those of [the redundancy's measurements](checkpoint-redundancy.md#measured). For the other rows we changed `kBackgroundWindow`, or
waited for each save at once, as the example used to. With 3 MB of state on 64 ranks, and a checkpoint every 100 steps:

| Steps/s | Round 1 | Round 2 | Round 3 | A save takes |
|---|--:|--:|--:|--:|
| No checkpoints | 123.1 | 120.8 | 88.1 | |
| **Background, 128 KiB** | 94.5 | 104.4 | 68.4 | 1.0 to 1.5 s |
| Background, 1 MiB | 83.3 | 78.6 | 77.4 | 0.4 s |
| Blocking | 76.0 | 72.3 | 79.2 | 0.2 s |

The small window won two rounds and lost the third, in which the machines' speed was changing. With 64 MiB on 32 ranks and a checkpoint every 80 steps, one run each:

| | None, before and after | **128 KiB** | 512 KiB | 2 MiB | Blocking |
|---|--:|--:|--:|--:|--:|
| Steps/s | 18.1, 17.1 | 13.7 | 12.7 | 12.6 | 11.5 |
| A save takes | | 6.5 s | 7.0 s | 3.5 s | 2.3 s |

The two smallest windows are flattered there, since their second saves had not quite ended when the timing did. Background saving hides perhaps a third to a half of the cost. We
had expected it to hide nearly all, but these machines have no idle processor to hide it in. The price is that a checkpoint is older when it becomes usable, which a
failure adds to the lost work.

## Only the changes

The first version sent the whole state each time. Then we worked out the example's state for a run of ten minutes: the ranks under the line of receivers hold 15 MB of traces beside 3 MB of
wavefield, and nearly all of it is the same as at the previous checkpoint. So a sender now compares its snapshot with the previous one, in blocks of 16 KiB, and a holder that has the
previous shard starts from a copy of it. Both snapshots are in memory anyway, so the comparison is exact and needs no hashes. The tables above were measured before this.

## The interval

It is Young's: the square root of twice the cost times the time between failures.

**The cost** is the time from a snapshot until it is saved, less what as many undisturbed steps took. Processor time alone said 13 ms where the job lost about 180. Our first
version averaged that figure in whenever it had no undisturbed steps, as after each restore, and so saved three times too often at first. It now serves only until
there is a real measurement.

**The time between failures** starts as the program's assumption. Our first version counted that as one observed failure. With a loss each minute and ten minutes assumed, it
would still have believed in 195 s after three losses. The assumption now counts as a quarter of one, which gives 100 s.
