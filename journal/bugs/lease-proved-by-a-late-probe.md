# A process was replaced while it still acted, on the word of a probe that never reached it

**Found by** the membership simulator.

In seed `splits 100016248` of the simulator a replacement acted for 0.9 s after its own replacement had been admitted. Its remote observers were behind the first stage of a cut, and had never heard it.
They began to probe it indirectly just after the second stage had cut off its whole host.

**Cause.** [The proof that a lease has run out](../membership-heartbeat-vector.md#one-side) may use any 3.1 s at whose end every host was in touch, and in which nobody heard the process. It used the 3.1 s before the second stage.
But hosts say when they heard a single rank only once they have a probe for it, and there had been none. The lack of answers was taken for silence.

**Fix.** Such a proof must end at least 1.3 s after the probe began, by when it has crossed the job and been answered. Otherwise the silence of the rank's whole host has to do.

**Test.** `membership_splits_seed_100016248`.

**Cost.** None for a rank that falls silent by itself, whose probe is over 1.3 s old when its lease runs out.
