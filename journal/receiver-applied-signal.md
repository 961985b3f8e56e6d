# The receiver applies the signal

## The problem

A signal must not be seen before its data. Over several paths that lose and reorder, something has to make that so.

## The options

All three are in [tests/signal_designs](../tests/signal_designs/signal_designs.cc), written against the public API.

1. **Receiver-applied** (ours): `put_signal`. The signal travels with the data, and whichever fragment completes the put applies it.
2. **A round trip first**: put, quiet, atomic. This is what a library must do when its fence waits at the sender.
3. **No ordering**: put, atomic.

One rank fills 64 slots, each with its own signal, and then waits until they have been read. The other checks the last word of
each slot as soon as its signal moves. Each cell is one run of 2 s over loopback, on a 32-core machine that was badly overloaded by
other work (load average about 180), so trust the ratios and not the last digits: the first cell of the third row came out at
175,000 in one run and 132,000 in the next.

Puts a second, and for the third design, signals that came early. The first two never signalled early.

| Path | Bytes | Receiver-applied | Round trip first | No ordering | Early |
|---|---|---|---|---|---|
| TCP | 64 | 1,009,000 | 33,200 | 954,000 | 0 of 1,907,200 |
| TCP | 64 KiB | 11,100 | 11,900 | 13,100 | 3,859 of 26,304 |
| TCP, `delay=100us` | 64 | 132,000 | 3,820 | 204,000 | 0 of 408,768 |
| TCP, `delay=100us` | 64 KiB | 11,200 | 3,710 | 12,900 | 5,025 of 25,856 |
| TCP, impaired | 64 | 13,000 | 271 | 10,800 | 830 of 21,824 |
| TCP, impaired | 64 KiB | 4,420 | 316 | 4,430 | 2,158 of 8,896 |
| Shared memory | 64 | 7,580,000 | 5,190,000 | 5,690,000 | 0 of 11,399,232 |
| Shared memory | 64 KiB | 494,000 | 585,000 | 425,000 | 0 of 849,664 |

"Impaired" is `drop=0.001,dup=0.001,jitter=2ms,reset=0.0001`.

## What it says

- A round trip before each signal costs 30 to 48 times the rate for small puts. For strips it costs 3 times at 100 us each way,
  and 14 times when impaired.
- For strips on clean loopback it costs nothing: the copy is the limit, and the round trip hides in it. A benchmark on one
  machine would have chosen the wrong design. On shared memory the three differ by no more than the noise.
- No ordering is about as fast as ours, and wrong. I expected early signals only under impairment. But 15% of strips were
  signalled early on a perfect network. The likely cause is that a small atomic may pass a strip that is waiting for room in the
  window or on a path. Small puts on a clean path were never early in two million, which is how such a bug gets through testing.

So the receiver-applied signal has the speed of no ordering and the safety of the round trip.
