# A cut of only the longer packets was not relayed, or not noticed

**Found by** a model tester of 3db911ab (the core), as a lead with no script. Its third case, a cut of all but SYNs, is now relayed too, and was so before this fix.

| The cut | How it showed | Cause | Fix |
|---|---|---|---|
| Full-size packets, between two hosts | A rank was evicted, though a relay was there | A relay was called only when direct calls failed, and these succeed | It is also called when a new path has delivered no more than the old |
| TCP packets of over 80 bytes, from a put's target | The quiet was still waiting after 12 s | The sender's TCP and pings were acknowledged, so the target looked busy. The target had nothing in flight, and so watched nothing. | A process whose TCP times out while its peer keeps asking sends an empty write. It then finds a relay, or the stall. |

With no relay, the second is now answered after 2.9 s.

**Tests.** `faults.relay_for_large_packets` and `faults.relay_for_acknowledgements`.

**Cost.** Nothing in a put or a wait. Ten times a second, a process asks its kernel about the paths of each peer that it has just heard and owes nothing.
