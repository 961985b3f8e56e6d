# Cliffs beside the main path

Real programs do not send only six equal strips. Four patterns were far slower than patterns that differ only a little, and a sweep then looked for more.
`bench/patterns/run PREFIX cliffs costs sweep` repeats all of this. Figures are medians of three runs on an idle 32-core virtual machine, with the range
where it matters. "Before" is `c4cb0f9`, and "after" is `14db5b8`. They ran on two machines of one type, and not in turn, so small differences
mean little. TCP is over loopback.

| Slow side over fast side | Before | After | Aim |
|---|--:|--:|--:|
| Atomics to several targets in turn, over those to one: 4 ranks | 17x | 1.5x | 2x |
| The same with 8 ranks, and with 27 | 21x, 20x | 1.2x, 1.5x | 2x |
| Polling one's own memory with plain loads, over waiting | 62x | 5.2x | 5x |
| The same with an atomic fetch, and with a quiet in the loop | 62x, 68x | 1.2x, 2.2x | 5x |
| Plain loads with a barrier in each round, over waiting with none | 66x | 7.3x | |
| A sum of 3,080 bytes, over one of 3,072 | 3.0x | 1.0x | 1.3x |
| A get from 65 MiB of static variables, over 63 MiB | 990x | 1.1x | 3x |
| A get from a rank that is in a barrier, µs | 31 | 17 | |

Polling was mended further afterwards. At `114bd9c`, in three runs, plain loads took 2.8x to 3.8x, and 3.3x to 4.5x with a barrier. Atomics in turn took 1.0x to 1.4x, the sum 1.0x, and the get 0.7x to 1.1x.

## Small operations to several targets

Each connection timed the gaps between its own operations, and a send to one peer outlasts the 3 µs that make a burst. So with two targets nothing was ever batched.

| µs an operation, in turn | 4 ranks | 8 | 27 |
|---|--:|--:|--:|
| Before | 11.3 | 14.7 | 17.4 |
| One clock for the process, and a burst that goes by its *average* gap (as in `681fe54`) | 0.82 | 1.48 | 8.5 |
| And a poll is not a gap, and batches last six times as long as sending them took | 0.63 | 0.66 | 1.23 |

The obvious cure, one `Batching` for the whole process, was rejected on paper. It would hold five of a halo's six small strips until the wait, which defeats overlap.
So [the clock is shared and the count is not](../src/agent/batching.h): the first operation to each peer still goes at once.

We expected the second row to be the end. But with 26 peers, by our estimate sending the batches took half of each millisecond, and broke the burst too. The price of the third row is that
a process which sends to dozens of peers, and then computes with no call at all, may leave its last batch for 8 ms rather than 1.

## Polling one's own memory

After a send, what arrives is left for the sender's next call, for 1 ms or more. A program that polls with loads makes no call.

| Option | |
|---|---|
| No hand-off delay at all | The halo over TCP fell from 2,541 steps a second to 1,068, and its CPU at 200 steps a second rose from 524 µs to 776. |
| No delay for a program that has not waited lately | Rejected on paper. It misses a loop that polls and then enters a barrier. |
| **No delay for 50 ms after the program turns out to have been blocked** | Chosen. It had been away for 0.5 ms, and called within 100 µs of the background thread's late delivery. |
| **An atomic read of one's own memory, or an empty quiet, polls the network** | Also chosen. It took those two from 46 and 98 µs, on a busy machine, to 10 and 19. |

With plain loads the time is 44 µs (32 to 52) against 8.5. What is left is the wake-up of the background thread on an idle core, and trying the 1 ms delay again every 50 ms.
We guessed that the polling thread then also slept on the lock, which the background thread still held. Spinning for the lock (`6b77d01`) made no difference: 50 µs (33 to 58) against 47 (28 to 68),
in nine runs each of a shorter program, whose waits took 11 and 9.

Four runs of each design on an idle machine then showed that both guesses were right, and that each cure needs the other:

| µs one way, where a wait takes 7 to 10 | Plain loads | With a barrier |
|---|--:|--:|
| As above | 51 (44 to 55) | 64 |
| Spinning for the lock for 10 µs | 31 (29 to 37) | 44 |
| The background thread stays awake for 60 µs after a delivery | 28 (24 to 48) | 41 |
| **Both** | 26 (23 to 28) | 34 |

The background thread stays awake only for a program that polls, and not on that program's core, where each would keep the other out. A short program still pays once for being recognised, up to 8 ms at each end.
With only 800 passes, fifteen runs gave a median of 3.1x, and three of them were over 5x, the worst at 5.7x.

A rank in a barrier slept between a peer's gets. It now stays awake for 30 µs after each reply that it sends.

## Collectives past 3 KiB

Every collective first goes up and down the tree to check its arguments, and short data rode on that round. Longer data then went up and down again, with an
acknowledgement for each piece. Now the round carries up to 64 KiB. On the way up a broadcast sends only along the root's branch, and an allgather only each subtree's shares.

That alone moved the cliff: 65,544 bytes took 1.9x as long as 65,536 (one run, on a busy machine). So up to 256 KiB goes as successive rounds, and only more is streamed.

| Sum on 8 ranks over TCP, µs | 3,072 | 3,080 | 16 KiB | 64 KiB | + 8 | 256 KiB | + 8 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Before | 72 | 214 | 261 | 474 | 552 | 1,523 | 1,628 |
| After | 73 | 72 | 135 | 353 | 404 | 1,195 | 1,634 |

A step of 1.4x remains at 256 KiB, and an allgather still changes its method at 64 KiB in all. Successive rounds do not overlap the levels of the tree, so on a deep tree
with a long round trip they may lose to streaming before 256 KiB. That was not measured.

**A wrong guess.** The first version made collectives on shared memory 1.5x slower, and we suspected the cache. The cause was `std::ranges::copy`, which in GCC 12 goes a
byte at a time when its source is const. The codec had the same fault. Both now use `copy_bytes`.

## Static variables past 64 MiB

They were [left in private memory](static-variables.md), because start-up and each fork read all of them. Now both skip the pages that have never been written, which
`/proc/self/pagemap` and `SEEK_DATA` name, and there is no limit.

| 512 MiB of variables | Before | After |
|---|--:|--:|
| A get, µs | 25.6 | 0.029 |
| `shmem_init`, ms | 2.5 | 3.5 |
| Writing them for the first time, ms | 323 | 453 |
| A random read, µs | 0.24 | 0.19 |
| A fork before they are written, ms | 0.6 | 0.6 |
| A fork afterwards, ms | 38 | **398** |

The fork is the price: it copies what was written, where the kernel would have shared it until the next write. `system` and `popen` do not fork in that way. Reading an untouched
page takes memory, and an evicted rank with a writer stuck in its variables copies all of them. This machine gives transparent huge pages only on request; where it gives them always,
shared variables lose them. `HALYARD_SHARE_VARIABLES=off` avoids all of these.

## The sweep

![Bytes a second against the floor](../docs/patterns.png)

27 ranks write and check every word. The floor is `memcpy` and a flag, or bare sockets, in the same program.

With **one put and a signal** for each neighbour there is no dip of 2x. From 8 bytes to 4 MiB, and from 2 to 26 neighbours, Halyard is at 0.9x to 2.4x the floor on shared memory,
and at 0.69x to 1.27x over TCP. On three launchers, with uneven sizes and shuffled ranks, it is at 0.78x to 1.28x. The leads on shared memory come from
[non-temporal stores](fresh-strips.md), which the floor does not try.

The other styles do dip. Each cell is the share of the floor, for strips of 512 bytes, 8 KiB and 64 KiB.

| Style | Shared memory | TCP, before | TCP, after |
|---|---|---|---|
| A put for each row of 256 bytes, a fence and a flag | 0.62, 0.83, 0.80 | 0.41, 0.39, 0.13 | 0.40, 0.32, 0.42 |
| One strided put of words, a fence and a flag | 0.51, 0.50, 0.48 | 0.44, 0.33, 0.39 | 0.45, 0.50, 0.52 |
| Rows, and a barrier | 0.47, 0.66, 0.67 | 0.19, 0.20, 0.15 | 0.21, 0.22, 0.36 |
| A put for each word, a fence and a flag | 0.18, 0.14, 0.13 | 0.24, 0.02, 0.01 | 0.30, 0.06, 0.03 |

One more run of the whole sweep, at `114bd9c`, found no new dip of 2x, but over TCP with 512 bytes the rows were at 0.23 and the barrier at 0.14.

Two things were mended. A run of small puts at a constant stride is [merged into one scatter](../src/agent/write_combiner.h), where each used to be a fragment. And strided copies of
single words no longer make a call for each. The rest is explained, from counts and one profile:

- **A fence and a flag** cost two system calls for each neighbour, where the floor makes one, since the first put is never held. We kept that, because it is what makes a lone put prompt.
- **A barrier** adds a quiet's round trip, and four hops through the tree. The floor has no barrier.
- **A put for each word** costs about 50 ns on shared memory and 250 ns over TCP, on a machine with every core busy, and 64 KiB is 8,192 of them. Over TCP the profile is flat: the clock is
  15%, and the rest is checks, the lock and timers. Merging before the lock is taken might save three quarters of that, but needs a buffer for each thread, and was not built.
- **Rows** over TCP pay that for each row, and three more copies of the data.
- **The strided put** writes every other word, so it touches twice as many cache lines as the floor.

## What the cures cost

| | Before | After |
|---|---|---|
| A lone put and its answer, one way: shared memory, µs | 0.35 (0.23 to 0.41) | 0.36 (0.23 to 0.38) |
| The same over TCP | 6.8 (6.6 to 12.2) | 6.8 (6.7 to 8.9) |
| Millions of small puts a second, shared memory | 37 (21 to 44) | 25 (23 to 43) |
| The same over TCP | 3.3 (1.8 to 3.5) | 3.05 (2.9 to 3.2) |
| The halo on 27 ranks, steps a second: shared memory | 5,161 (4,768 to 5,555) | 5,563 (4,892 to 6,162) |
| TCP | 2,602 (2,430 to 2,604) | 2,451 (2,385 to 2,454) |
| TCP, one word in each 4 KiB | 3,054 (2,798 to 3,156) | 3,337 (3,306 to 3,345) |
| TCP, 216 ranks | 136 (135 to 139) | 134 (133 to 163) |
| CPU µs a step over TCP, at 200 steps a second | 553 (538 to 585) | 510 (469 to 599) |

Two-rank figures fall into a fast and a slow group, by the cores that the ranks get. Nine more runs of the rate on shared memory made 35 (20 to 42). "After" also has the split agent and the
new loss recovery. Small puts over TCP may have lost 8%, and the halo with every byte checked 6%; both ranges overlap.
