# What a step costs when the cache has gone cold

The copy that depended on a pause has since been [removed](network-modes.md).

*A rhythm is how often a program sends. The cold copy is now called a non-temporal copy, the depot the staging buffer, and the lease the hand-off delay.*

Paced at 200 steps a second over TCP, a step cost 505 µs of CPU against the floor's 341. With 216 ranks on 27 cores, Halyard made 0.72x the floor's steps.
In both, about 5 ms pass between one step and the next. The variants are behind switches in commit `a00e080`. Each figure is the median of three or four
short runs on an idle machine; compare only within a table.

| | CPU µs a step, paced | Steps/s, 216 ranks | Steps/s, 27 ranks flat out |
|---|---|---|---|
| As it was | 508 | 143 | 1,970 |
| No retained copy (unsafe: only a bound) | 423 | | |
| The copy made with streaming stores | 479 | 163 | **1,840** |
| That, and `SCHED_BATCH` | 467 | 162 | |
| That, and one yield before sleeping | 446 | | |
| That, and one path instead of two | 479 | | |
| That, and probes after 100 ms instead of 12 | 472 | | |
| Floor | 341 | 200 | 2,319 |

`perf` on the paced run with streaming stores: 48,900 samples against the floor's 33,500. Of the difference, the retained copy is 5,100, the rest of the library
2,600, and the kernel's two copies 2,000. The remainder is spread thinly, mostly in the kernel: a strip costs a peek, an `ioctl` and a read, where the floor only reads.

**The streamed copy, but only after a rest.** Streaming wins when the buffer has left the cache and loses 7% when it has not. So a link streams a copy when it has
issued nothing for 2 ms. That threshold lies between the two rhythms measured, and was not tuned. With `--uneven --shuffle`, streaming every copy changed nothing
beyond the noise, at 27 ranks or at 216.

**One yield before a slow wait.** A second series gave 518 µs without it, 492 with one and 500 with three; and 157, 169 and 156 steps/s with 216 ranks. It was
not tried with uneven compute.

**Not `SCHED_BATCH`.** Beside those two it gave nothing beyond the noise, and the program's children would inherit it.

In the full comparison, tcp-cpu then came to 0.80x the floor. tcp-crowded came to only 0.75x, though the short runs had promised 0.81x to 0.92x. The floor's own
median moved from 184 to 216 between series, so three runs cannot settle it. [The depot](retained-copy.md#the-depot) later closed most of both gaps.

## The other end: a round trip of 17 µs

A waiter spun for 4 µs and then yielded between looks, and in a two-rank profile `perf` put about a fifth of the time in the scheduler. Nine runs each, in µs one way:

| | Best | Median | Worst |
|---|---|---|---|
| Yield after 4 µs | 6.95 | 8.85 | 10.6 |
| Yield after 30 µs | 6.56 | 8.02 | 10.9 |
| That, reading the last-heard socket directly in seven looks of eight | 6.10 | 7.23 | 9.96 |

The longer spin is kept, only while frames flow: on shared memory it was 12% slower. Reading directly was tried again in commit `c31b121`, and left out again: twelve runs
had a median of 12.6 µs, against 11.4 without it and 13.4 with pinned ranks. Setting the lease's timer less often, and calling the kernel past the C library, were
lost in the noise too.

That noise is the machine's. The same two cores give a bare `epoll` exchange 4.8 µs in one second and 8.9 in the next. Only with the socket out of `epoll`
altogether is it faster, by 0.7 µs. Timing the gaps between system calls showed where our time goes: 0.7 to 1.1 µs from one socket call's return to the send,
against 0.4 for Open MPI over UCX. The rest is the kernel's.
