# A repeated cut of all but SYNs was not relayed

**Found by** a model tester of the fixes to 3db911ab (the core), with `cut-of-all-but-syns-is-not-always-relayed`. About one cut in 13 evicted a healthy rank.

**Cause.** No relay is called while a direct call has connected and only awaits a busy peer. A call counted as such until TCP's timer had fired. In each of four traces the pair had been cut before,
and that had not happened after 2 s. By inference, the kernel had remembered the earlier cut as a long round trip.

**Fix.** A hello that has not been acknowledged for 0.2 s, which is that timer's usual time, counts as lost. So does the reply to one. Neither counts towards a verdict.
A first guess, that calls left from the earlier cut were in the way, was built and changed nothing.

**Test.** `faults.relay_with_a_slow_timer`.

**Cost.** Behind a queue of over 0.2 s, a new path may be sought through a relay too.
