# What the halo benchmark sends, and how it stops

## Fresh bytes that cost little

The comparison programs write a counter into each strip, or one word in each 4 KiB. A library could gain from that by accident,
and a check of one word in 512 misses a torn strip. So `halyard bench halo` writes random bytes and checks them all. But a step
then makes and checks 768 KiB on each rank, on machines with two slow cores, and the benchmark must not end up measuring itself.

Microseconds for one 64 KiB strip in cache, g++ 12, on a busy Zen 5:

| Generator | Fill | Check |
|---|---|---|
| xorshift in 16 lanes as a plain loop, AVX2, `-O2` | 2.5 | 2.6 |
| the same at `-O3` | 5.1 | 3.2 |
| xorshift in six explicit 32-byte vectors, AVX2, `-O2` or `-O3` | 1.0 | 1.2 |
| the same with AVX-512's instructions allowed | 1.2 | 1.3 |
| the same on SSE2 alone | 2.5 | 3.3 |

We guessed that the compiler would do as well with the plain loop. It does vectorise it, but the result swings twofold with the
optimisation level, and four vectors are too few to hide the shifts' latency. With explicit vectors a step costs 13 µs, or 0.3% of a
5 ms period. `xz -9` makes sixty strips 256 bytes larger. The AVX-512 clone gained nothing, and went.

Not built: a multiply for each word, which SSE2 and AVX2 lack at 64 bits; and a random table XORed with a seed, whose strips differ
from each other only by a constant.

The first version with vectors crashed under g++ and not under clang. It relied on `aligned(1)` beside `vector_size` in a `using`.
`memcpy` says the same thing and costs nothing.

## Ending a timed run

With `--seconds`, every rank must stop after the same step, or some wait for ever. An allreduce now and then would do it, but on
1,000 hosts that is a dozen round trips in the middle of a 5 ms schedule, and it would show in the very tail that we measure.

Instead the last word of each strip carries the step at which its sender will stop. A rank whose time is up proposes the present
step plus the grid's diameter, and each rank keeps the least that it hears. The earliest proposal reaches everyone before it falls
due. The price is an overrun of one diameter, 24 steps at 4,096 ranks. The word is masked by the strip's seed and must be a possible
value, so it is checked too; in a run of `--steps` only one value is possible.

## A quiet that was not one

`--quiet` first called `halyard_quiet` on the default context. That returns at once, because the halo object has a context of its own.
The benchmark would have shown that a quiet costs nothing. Hence `halyard_halo_quiet`.

## Who speaks for a host

At first a host's lowest rank, other than the one named, printed the news of a failure. When ranks 0 and 1 were killed together, their host
said nothing. Now every rank prints it, and the launcher drops the repeats.

## Strips like a wavefield's

`--data wave` must compress as a solver's strips do, be checked byte for byte on any processor, and cost little to make.

| | Why not |
|---|---|
| Run a solver | It would be what is timed. |
| Replay a recording | Hundreds of megabytes, read from memory at each step, with a jump where it repeats. |
| A sum of a few sinusoids | Seven strips of history predict three frequencies exactly, which would flatter the codec. |
| **Slide two windows in opposite directions over periodic, band-limited noise, and add them** | |

The two tables take 254 KiB, and are made with integers. A value is one addition and one multiplication, which no compiler can fuse. The strips compress 2.9x. Those of `halyard-seismic`, with its
model full of waves, compress 3.3x, and recordings of other solvers from 1.9x to 4.2x. Random strips are declared as floats too, so the default run pays for finding out that they do not compress.

## overtake

Rank 0 issues a 64 MiB put to the last rank, and at once an 8-byte one. The target answers each as it arrives, and both are timed
from before the first is issued. `ratio` is the small one's median over the large one's. On shared memory the large put is a copy that
is over before its call returns, so the ratio there is about 1.

## incast

First one sender floods rank 0. Then all the others flood the first three ranks, choosing among them by Zipf's law. `ratio` is rank 0's
intake in the second part over that in the first. `strips_by_second_and_sender` is each sender's progress, as the targets counted it.
Every counter must end exact. A sender repeats one strip, so only the bytes that are there at the end are checked.

## progress

Rank 0 times a put and its quiet, first while the last rank waits in the library, and then while it computes and makes no calls. The two
should be alike.
