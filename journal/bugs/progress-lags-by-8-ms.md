# What arrives over TCP can wait for 8 ms

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open until `d20d084`.** For up to 8 ms after a call, the library leaves what arrives in the kernel, for the caller's next wait (K97). A timer then hands it to the background thread,
so Progress holds: every write lands with no further call. The delay shrinks to 1 ms once a peer has had to wait for it, and to nothing for a program that polls its memory.

A delay of 1 ms would only move the number. Without the delay every strip of a halo exchange wakes a second thread. That was tried with `HALYARD_PATHS=tcp halyard bench halo -n 8 --steps 1000 --rate 0`, on four
loaded cores: 365 to 383 steps a second in three runs, against 399 to 483 as it is, and 420 to 483 with 1 ms. No promise names a time for Progress, so it was left as it is.

**Test.** `known_bug.progress_lags`.

**Closed,** and its expected failure has gone. The delay is deliberate, and breaks no promise.
