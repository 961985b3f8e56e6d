# The failure detector's own packets fill a very slow link

**Found by** a model developer, who measured [the fix for slow links](../slow-links.md) at its limits.

**Open.** 37323776 has it too.

**How it showed.** A gather crawls, or stands still, when each sender's share of the link is under about 70 kbit/s: 14 senders on 1 Mbit/s, or 224 on 10 Mbit/s.
With 28 senders on 1 Mbit/s, 4% of the bytes that passed in 30 s were data. Heartbeats and other datagrams were 34%, the calls of pings and of size comparisons with their acknowledgements 46%, and probes and handshakes the rest.

**Cause.** Each stalled sender tests the route for itself, at about ten calls a second, and at hundreds once a trial has lost only its large packet. A queue that is limited in bytes takes those small packets in preference to data.
So every sender stalls, and goes on testing.

**What has been done.**

| | Effect |
|---|---|
| The target says when large packets last came from the sender's machine, and no test is made meanwhile | 56 senders on 10 Mbit/s carry 1.33 times their bytes, against 1.48. It cannot help once no large packet gets in. |
| Twelve lost large pings prove no cut for 10 s after congestion, and are then sent only four times a second | With 14 senders on 1 Mbit/s, a healthy rank was evicted in 5 runs of 5, with the MTU blamed. Now it was in none of 3, but the gather takes 28 s or more for 8. |
| A rest of 2 s after a comparison that has shown nothing | None, so it was not kept |

**Untried.** The target could name one rank of each machine to make the test for all. That divides the load by the ranks on a host, and leaves the 3 s whole.
Testing less often would break the 3 s for a cut of large packets.

**Test.** `known_bug.probes_fill_a_very_slow_link`. Its control is the same gather on 100 Mbit/s.
