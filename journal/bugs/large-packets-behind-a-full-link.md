# A cut of large packets behind a full link is answered late

**Found by** the review of `1ca4a8b`, which wrote the script.

**Open.** In part: it took 13 to 60 s (`full-link-large-packets-cut`, K77), and now takes 2 to 6 s.

**Cause.** A full queue that is limited in bytes also passes small packets and drops large ones, and that must evict nobody. So under congestion a lost large packet proves nothing.

**Fix.** A trial sends one full-size packet, and straight after it as many bytes in smaller ones, each on a connection of its own (`detector/size_comparison.h`). A queue that has no room for the first
has none for all the rest, wherever on the route it is. Sixteen trials that lose only the large packet, before any large one arrives, are a stall. Trials begin when TCP is 0.5 s overdue, since behind
a long queue its own timer took 1.2 to 2.2 s. The first such trial raises the suspicion, which needs 0.5 s to ripen.

| From the cut to the last answer | Runs | s |
|---|--:|---|
| The script: a queue of 0.4 s that loses nothing; or one that then drains | 6 | 2.7 to 3.1 |
| The same with 16 ranks, on loaded cores | 20 | 2.2 to 3.7, and 2.6 in the middle |
| A queue of 100 packets that loses many, with 32 ranks, on loaded cores | 18 | 2.2 to 5.8, and 3.5 in the middle |

**What is left.** The proof takes four round trips through the queue, and more for each small packet that is lost too. A link that loses most packets, or a network that drops even half-size ones, still waits for `HALYARD_STARTUP_TIMEOUT`.

Now and then one pair of four missed the cut behind a long queue, because [its paths were replaced](slow-paths-replaced-for-ever.md) before any of them was overdue. That is fixed.

**Cost.** While a peer's TCP is overdue, a process opens about six connections and sends 6 KB a second to one such peer, which counts them as `rejected`.

**It was once taken out.** In one of about 190 runs of `faults.queue_with_no_room_for_large_packets`, under ASan, a rank was lost, and the cause was not found. So that run was repeated on loaded cores:

| | Runs | Of which under ASan | Lost a rank | The longest that a rank heard no majority, where traced |
|---|--:|--:|--:|--:|
| No trials | 752 | 220 | 0 | 1.4 s |
| Trials | 784 | 341 | 1 | 1.2 s |
| Trials, on later code | 400 | 0 | 0 | |

That one rank was not behind the queue, sent no data through it, and was silent even to the three ranks beside it, for 2.3 s. Within the same minute, plain TCP streams between other namespaces failed for want of ARP, as the machine started
thousands of processes. So it seems to have been paused; the test now prints each rank's error, which would say so. The rule itself was attacked with 22 floods of other sizes, at 50 to 600 Mbit/s, where a queue can drain between a trial's packets.
Of over 300 comparisons none got beyond two of its sixteen.

**Other attempts.** Pings to other hosts would rule out only the sender's queue. Sending a trial's packets on one connection, and reading the peer's selective acknowledgements, took 4.4 s: TCP
lets only two packets into a long queue at a time. With no queue it did not work, since the first report of the hole held the last small packet back.

**Tests.** `faults.large_packets_behind_a_long_queue` and `faults.large_packets_behind_a_lossy_queue` fail without the fix. `known_bug.large_packets_behind_a_full_link` holds the second to 3 s.
