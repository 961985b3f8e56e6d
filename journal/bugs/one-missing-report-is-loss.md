# One retransmission whose report went missing was taken for loss

**Found by** CI.

**How it showed.** `faults.rate_limited` failed in 20 of 340 runs on a busy machine, with up to 8,522 probes where it allows 179. No data was wrong.

**Cause.** TCP retransmits needlessly when a packet is overtaken, and the kernel does not count every report of such a duplicate. [The earlier fix](reordering-taken-for-loss.md) allowed for that only in a sample that itself showed reordering.
Traces of the counters had one unexplained retransmission with no such sign, and once 11 beside 7 duplicates. One is over the negligible rate where packets are large, and a near peer is then probed after 200 microseconds.

**Fix.** While a process believes in no loss, it holds such retransmissions back until there are 4, or 1 to a far peer. It needs two more for each recent duplicate or reordering on any of its paths, and at most 32.

**Failed attempt.** Four for every peer. With a round trip of 2 ms and packets of 60,000 bytes, 1% of loss was then not noticed within a second, and two tests of `link` failed.

**Tests.** Five cases of `LossEstimate`, in `link`. `faults.rate_limited`, unchanged, then passed 800 of 800 runs. In the last 200 the old code ran beside it as often, and failed 10 times.

**Cost.** Loss to a near peer is not noticed below about three packets a second, and each such loss waits for the longer probe timeout. That costs speed only.
With 5% of loss and five small steps a second, the slowest step took 97 to 215 ms, against 5 to 76 ms. The answer to a failure was as quick as before, with up to 30% of loss.
