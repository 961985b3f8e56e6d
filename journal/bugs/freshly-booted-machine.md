# A machine that had just booted made the whole job take the network to be congested

**Found by** the outside check of the promises.

**How it showed.** In the audit, with one rank on a machine whose clock began at zero, as a fresh spare's does, 11 of 21 cuts in stages were answered in 3.1 to 4.2 s. With 40 s of uptime none was late.

**Cause.** `Time{}` stood for "never", but it is the moment of the boot. So for 10 s the stall detector had lately found congestion, and gossiped that. For the same reason a launcher took its first eviction for a second one,
in its machine's first minute, and yielded to a spare.

**Fix.** Those times begin as `kLongAgo`.

**Test.** `PingsOfAMachineThatHasJustBooted.FindNoCongestionInACut`. The launcher's part was found by reading, and `HostThatHasJustBooted.*` shows it.
