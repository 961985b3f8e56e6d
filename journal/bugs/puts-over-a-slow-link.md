# Puts over a slow, full or damaging link never ended

**Found by** a model, testing 37323776: `puts-over-a-slow-link-never-end`, `gather-collapses-on-a-full-link` and `damaged-packets-end-a-job-of-long-puts`.

**How it showed.**

- At 10 Mbit/s, none of 16 puts of 1 MB had landed after 50 s, where TCP needs 14. The link had carried 62 MB on 5,000 connections, and no error came.
- A gather from 128 ranks over 100 Mbit/s took 77 s for 5.4 s of work, and sent 15 times its bytes. The launchers blamed the network.
- With a bit flipped in 5% of the packets, puts of 256 KiB got a healthy rank evicted.

**Cause.** A fragment was the unit of everything. One that was late or whose path closed was sent again from its first byte, and only a whole one counted as progress.
A sender could not see that its target's link was full, so it took each of TCP's stalls for a dead path. It copied the window, opened paths and called relays, all through the same link. The ninth path closed one that was half-way through a fragment.

**Fix.** [A link that carries bytes makes progress](../slow-links.md). The peer reports how much of a fragment it has, and only the rest is sent. Either end can find congestion, and TCP is then left to mend itself.

| | Before | Now |
|---|---|---|
| The 16 puts | Never | 15 s and 17 MB, on 61 connections |
| The gather of 64 MiB | 77 s | 6 s and 66 MiB |
| 4 MiB with 5% of the packets damaged | An eviction | Under 1 s |

**Tests.** `faults.slow_link`, `faults.slow_link_gather` and `faults.damaged_long_puts` show it. `faults.cut_of_a_slow_link` holds a real cut to the 3 s meanwhile.
In the simulator, `SlowLink.*` stages each rule, and `Simulation.KeepsThemUnderCongestion` breaks paths every 30 or 300 KiB for good.

**Cost.** The protocol between ranks has version 6. A path that dies while its link is congested is left after up to 4 s, and a relay is called after 1 s where it was 0.2 s. A reset costs one more round trip.
