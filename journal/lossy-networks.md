# The exchange at each packet size and loss rate

These are the results of [one estimator](one-estimator.md) and of [the work on packets](packets-in-a-step.md), at commit `0df7022`: 64 ranks of `halyard bench halo` on sixteen 2-core virtual machines, with compression off.
Halyard writes and checks every byte, and the bare sockets one word in 4 KiB. They have CUBIC, the short retransmit timeout under loss, and BBR at an MTU of 1,500 with 1% loss, which were their best in earlier runs.
The smaller MTUs were set on the machines' interfaces.

Each figure is steps a second, as the median and range of three runs in shuffled order, with the p99 in ms. **Runs last 3 s and vary by 10%, so a ratio is good to about 0.05.**
The bare sockets' p99 is the median machine's. Every run is in [bench/results/networks.jsonl](../bench/results/networks.jsonl), and no byte was wrong.

| MTU | Loss | Bare sockets | Halyard | Ratio | Target | With no root and no short timeout |
|---|---|---|---|---|---|---|
| 60,000 | none | 111 (109 to 120); 33 | 110 (99 to 112); 36 | 0.99 | | |
| 60,000 | 0.1% | 112 (111 to 126); 30 | 110 (103 to 113); 32 | 0.99 | | |
| 60,000 | 1% | 104 (72 to 115); 39 | 97 (86 to 100); 39 | 0.94 | 1: **missed**. The p99 is met. | 88; 47. That is 0.85, where 0.9 was wanted: **missed** |
| 60,000 | none, 500 Mbit/s | 56 (55 to 57); 36 | 56 (56 to 57); 34 | 1.01 | 0.0005 probes a strip, against 0.05 | |
| 9,000 | none | 102 (81 to 107); 40 | 93 (92 to 95); 49 | 0.91 | 1: **missed** | 94; 51 |
| 9,000 | 0.1% | 94 (88 to 97); 35 | 85 (82 to 98); 43 | 0.90 | 1: **missed** | 91; 38 |
| 9,000 | 1% | 77 (67 to 80); 37 | 69 (62 to 78); 49 | 0.90 | 1: **missed** | 65; 50 |
| 1,500 | none | 63 (43 to 66); 43 | 63 (62 to 63); 43 | 1.00 | 1.0 | 66; 41 |
| 1,500 | 0.1% | 46 (46 to 47); 51 | 54 (52 to 56); 40 | 1.15 | 1.07 | 52; 53 |
| 1,500 | 1% | 45 (44 to 52); 76 | 48 (44 to 49); 64 | 1.07 | 1.2: **missed**. The p99 is met. | 41; 66 |

These machines let any user choose BBR. Without it as well, the last row makes 24, with a p99 of 127 ms.

**Loss that starts after five clean minutes,** in one run of 56 ranks on fourteen machines, since two had been taken back. The job made 139 steps a second before, 131 in the first 1.2 s of 1% loss, 131 until the tenth second,
and 123 in the next 38. So there is no slow start.

**Loss that ends,** in one run on all sixteen. The job made 91 under 1% loss, 106 in the first second without, 102 to 107 until the tenth, and 110 from the fifteenth on. The tuned sockets were replaced after about 10 s.

## The misses

| Miss | Cause | The designs that were built for it |
|---|---|---|
| 60,000 at 1% loss | A machine sends 50 packets in a step, against 43. The extra ones are probes, their answers, and acknowledgements that the short timeout hurries. Without that timeout there are twice as many probes. | Sender's timers, later than before (kept); the receiver reports a missing half; a probe that draws no answer |
| 9,000, at each loss rate | The packets are now equal: 150 with no loss. What is left is a rank's processor time, which is 640 µs a step against 345. Writing and checking every byte is only 50 to 70 µs of that, and **the rest is not traced**: an earlier profile found about 50 µs in the library's own code. | Sleep until a strip is whole (kept); spin until then; leave an early strip unread; one large read |
| 1,500 at 1% loss | Not traced. Both are on BBR, and an earlier pair of series gave 1.06 and 1.5. | Earlier probes (kept); [half of each strip on each path](one-estimator.md#congestion-control-and-the-ordinary-user) |

Before the work on packets, in the same hour, the ratios were 0.87 at 60,000 with 1% loss, and 0.88, 0.85 and 0.95 at 9,000. So at 9,000 with 1% loss it gained nothing, and may have lost.
An earlier set of machines gave 1.08 there.

The changes were not timed on one machine: the host took the cores away during the one attempt. They act on far peers, and leave loopback's timeouts within tens of microseconds of what they were.
