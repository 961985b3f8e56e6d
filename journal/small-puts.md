# The rate of small puts on one host

*The gate is now called the writer guard, and its seat the flag. Looking away is now called backing off.*

## The problem

8-byte puts with signals went at 15 million a second, 1.59x the best peer, against a target of 2x. They had gone at 21 million before
the [status page](status-page.md).

With nobody watching the signal, a put took 34 ns. A locked instruction takes 5.5 ns on this machine, and there were three: entering the
gate, the signal, and leaving. In the benchmark a put took 67 ns. The other half was the waiter: each look at the counter takes its
cache line, and the writer's next add stalls until it is back. No other line moves between the two.

## What was done

- **A seat in the gate.** The first thread in takes a flag, and gives it up with a plain store. Only a second thread uses the count.
  That leaves two locked instructions. A put with no signal still needs a fence before it looks for sleepers, so it has two as well.
- **One function.** The checks, the note on the page, the route and the store of one word are inlined into the API's call.
- **A waiter [looks away](../src/memory/counter_backoff.h)** from a counter that is rising quickly and is still 8 or more short: for half the
  time that the rest would take at that pace, and 2 µs at most. A ping-pong, or six strips, never meets the condition.

Commit `007408d` has the last behind a switch. Medians and ranges, on 8 cores of a busy machine:

| | Before | Seat and inlining | And looking away |
|---|---|---|---|
| ns a put with a signal, unwatched | 36 (34 to 36) | 23 (22 to 24) | |
| ns a plain put | 25 (21 to 26) | 20 (19 to 21) | |
| Millions a second, 7 runs | 15.1 (14.2 to 20.4) | 20.7 (19.9 to 21.3) | |
| The same, a later series | | 27.9 (19.2 to 28.9) | 30.9 (28.0 to 35.7) |

Runs fall into a fast and a slow group, by the cores that they get. In the later series most of the middle column's were fast and most of
the last column's slow. On a worse minute, with a locked instruction at 7 ns, the finished code made 22.6 (20.5 to 23.8).

On an idle machine it made **35.9 million a second** (20.9 to 45.4, 12 runs), and Open MPI 8.7 (6.7 to 9.0). Latency was 0.31 µs
(0.13 to 0.34), against 0.34 (0.14 to 0.35) for its OpenSHMEM.

## Wrong guesses, and what was left

- We blamed the page. It is a few nanoseconds of the 67, and nothing was taken from it.
- The first rule for looking away took the smallest rise seen as the size of one step, and gave only 23.9. Under contention the waiter
  probably never sees a single step. Going by pace needs no such guess.
- The gate could do without its last locked instruction if the owner called `membarrier` on closing it. That was not built: every
  rank that leaves a job would then interrupt every core, once for each of its neighbours, and fencing would rest on a call that
  containers may forbid.

## What later fixes took, and how much came back

By 0.2 the rate was 0.74 to 1.04 of the best peer's. Two fixes had added to every put. On a busy Zen 5:

| | What it added | ns |
|---|---|--:|
| [No call succeeds after the lease](bugs/direct-calls-after-the-lease.md), even [after a sleep](bugs/pause-that-stops-the-clock.md) | The precise clock, and two coarse ones | 31 + 2 × 7 |
| Threads lose no event of the trace, and mix none | Two locked instructions | 2 × 7 |

Both promises stand.

- **The lease is judged by the processor's ticks between looks at the clocks.** A thread that found 1 ms of it left trusts that for 65,536 ticks, unless the detector changes the lease. A pause that moves the kernel's clock moves the
  ticks, since this is done only where that clock is made from them. Elsewhere, as with `kvm-clock` or on Arm, every call reads the clocks as before. Reading the ticks takes 13 ns. It needs no fence, because a pause is an interrupt, and falls between two instructions.
- **The first thread that records an event uses plain stores, until a second one does.** The second says so, sleeps once for 100 µs, and waits until the first is outside. `membarrier` would be exact, but takes milliseconds, and only the trace rests on this.

By callgrind, a put with a signal through OpenSHMEM had 520 instructions, and has 464. Of its time, the two locked instructions that remain take 26%, and the ticks 13%. The rest is spread evenly over checks, the page and the route.
So a put of up to 256 bytes with a signal, within the heap, has its own copy of the code, from which the compiler drops the other cases. That has 445. We nearly threw it away for saving only 4% of them, and then timed it.

On an idle 32-core EPYC, by the windows of `bench/ping.c`, seven runs in turn:

| | ns a put: the median, and the range |
|---|--:|
| Before | 86 (81 to 100) |
| The ticks and the plain stores, which were not timed apart | 67 (55 to 70) |
| **And the copy for short puts** | 55 (49 to 59) |
| And backing off for 0.8 of the expected time, in place of half; for all of it | 56 (48 to 81); 56 (44 to 79) |
| And for 0.8, until the counter is 3 short, in place of 8 | 57 (54 to 65) |

By `bench/peers puts` the rate went from 13 million a second to 20 or 21. Open MPI with UCX makes 19 or 10, probably by which cores it gets. So the ratio was 1.16 (0.88 to 1.90) in one series, without the last change, and 2.10 (1.13 to 2.34) in another, with it.
**Twice the peer's better rate is not met.** That is 26 ns, and on the Zen 5 the ticks and the two locked instructions take 27 by themselves.

From Fortran a put took 124 ns, and takes 69 without the copy for short puts. Its array descriptions are no longer cleared first. From Python it takes 1.5 µs, as before.
