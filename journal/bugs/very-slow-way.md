# A very slow link gets a healthy host replaced

**Found by** a model developer, who traced a failure of `sick.LongSaveOfADrain`. There was no script.

**How it showed.** At 600 kbit/s and a timeout of 15 s, a save ended with "host 2 cannot exchange checkpoints", in 4 of 4 runs.

**Cause.** Progress was counted in whole pieces of 256 KiB.

**Fix.** The mesh tells the store of a message that is still arriving, and the store tells the sender. Only bytes beyond the furthest so far count, so a way that always breaks at the same point is still given up.

**Test.** `sick.VerySlowLink`, which passed 24 of 24 runs side by side.

**Cost.** Up to four small messages a second on such a way. A job now waits for a slow host for as long as its bytes come, so drain that host yourself.

## What is left

**Open,** in `known_bug.save_behind_a_long_queue`. If large packets queue for seconds while small ones pass, TCP times out, and the mesh takes the way for stuck. Each new connection is proven at once and adds to the queue: there were 20 after 12 s.
We tried making no new bulk connection while one or two old ones were still open. Of six saves at 300 to 400 kbit/s, five and four then went through, against three, and they took up to 116 s.
That was too little for its risk, since fresh calls are how the mesh finds a network that has healed. At 140 to 200 kbit/s with the default timeout, [the full link acts as a cut](pings-behind-a-full-link.md) for the ranks themselves, with or without the fix.

A second attempt took [the ranks' rule](../slow-links.md) to the mesh. A bulk way was not stuck for eight round trips after a connection had delivered a packet's worth with a round trip of over 0.2 s.
At 200 kbit/s none of five saves went through, as none of three did without it, so it was not kept. The one that we read ended at the store's deadline: "a spare has not taken its share". The store's pieces must probably shrink with the rate too.
