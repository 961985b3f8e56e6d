# No relay goes round a cut behind a full link

**Found by** the fault tests, when they were [first run with relays on](../weakened-tests.md).

**Open** in part. It costs a restart, or a job that has none.

**How it showed.** One of eight hosts had a link of 30 Mbit/s that other streams kept full, and was cut from one other host. A rank was evicted, though six hosts reached both.

**A wrong guess.** A connection that its own host's queue holds back calls no relay, and we blamed that rule. Without it, 1 of 8 runs went round the cut, against none. A trace showed that these connections were not held back at all.

**Cause.** A relay was called only once the link had asked for a new path, which takes five timeouts that grow with the round trip. Behind the queue that was 1.4 to 3.5 s, and the verdict can come at 2.1 s.

**Fix.** A relay is also called when TCP has waited for 0.4 s, and the peer's machine has confirmed nothing on any of the pair's paths. The table has 24 runs of `run.py --relays cut-pair` each, five at once on four cores.

| | Nobody failed | A rank was evicted, and all were told within 3 s of the cut | Some were told later |
|---|--:|--:|--:|
| Before | 2 | 21 | 1, at 3.8 s |
| Now | 16 | 5 | 3, by 4.5 s |

Four kinds of full link with no cut failed nobody, in 24 runs before and 24 after. Also lifting the limit on copies for a relayed path changed nothing in 8 runs, and was not kept.

**What is left.** The way to the relay shares the full link, so its handshake or its data can stall for as long as a cut does. A pair that was relayed for a while has been told up to 7.3 s after the cut.
To wait for that stall as for a full link would leave a relay that is cut too unanswered. Behind a queue of 0.2 s, strips of 1 KB are now relayed in time, and strips of 8 KB are not.

A model that tested [the change for slow links](../slow-links.md) found one more form, which was not traced. Eight ranks on four hosts all put 1.8 MB to each other, on four paths a pair, and host 0's inward link has 30 Mbit/s and a queue of 10 ms.
Then its packets of over 1,000 bytes to one other host are dropped. A rank was evicted after 6 to 8.5 s in 3 runs of 3, and in 1 of 5 since [the fix for one-way cuts](one-way-cut-of-a-full-link-evicts-a-healthy-rank.md). On 37323776 neither of two runs finished a round in 46 s.

**Cost.** More of the evictions that remain are late. A full link also carries some needless calls to relays: in six runs of `calm --cause full-queue` the median was 21,000 puts, against 29,000, with a spread of 17,000 to 37,000.

**Tests.** `faults.relay_behind_a_queue` fails without the fix. `known_bug.no_relay_behind_a_full_link` has the rest, and checks the 3 s first. Its control is the same cut on an idle link.
