# A link that carries bytes makes progress

## The problem

The link was tuned for a fast network that loses packets at random. There a path that stalls for 40 ms is probably in trouble, and a copy on another path costs little.
On a full link every path stalls, for seconds, and each remedy adds to the load. [Puts then never ended](bugs/puts-over-a-slow-link.md).

No sender can tell the two apart at once. One whose first window has been dropped sees what it would see of a dead path, or of a route that drops large packets.
So there are two rules. The first makes a wrong guess cheap, and the second makes it rare.

## Bytes that have arrived are not sent again

- An acknowledgement says how much has come of up to three incomplete fragments. The receiver has always kept those bytes, and discarded them from any later copy. Now the sender leaves them out, so what is written, and when, has not changed.
- When a path closes, the sender asks before it repeats a long fragment. The fragment counts as sent just before a probe, so the question needs no timer or state of its own.
- A record counts only once it is whole, and had up to 96 KiB. At 5% of damaged packets, one in thirty would pass. So records have 4 KiB while paths are slow, or for 2 s after one has broken.
- A path whose fragments were copied beyond the budget is reset, since its kernel would later send them too. That waits until some bytes get through. Where none do, the failure detector must see TCP time out.
- A further byte of the oldest fragment is progress, for the detector and for the count of damage.

## Congestion opens no paths

The evidence is bytes that arrive slowly, which neither a cut nor a dead path gives.

| Who | Sees |
|---|---|
| The sender | TCP has delivered a packet's worth in the 100 ms between two reviews, but not all that it held at the first, and the peer's window is open |
| The receiver | A frame is incomplete at two reviews, and has grown between them |
| Any peer of a process that has two such links | A flag in every frame. It is also sent at once to every peer, since some have got nothing through. |

That holds for 0.8 s and two round trips, or while the peer's frames have the flag. Meanwhile a path may stall for 4 s, bulk keeps to one path, and probes are 0.3 s apart and never queue behind each other.
A relay is called only if the peer's machine [confirms nothing](bugs/one-way-cut-of-a-full-link-evicts-a-healthy-rank.md) for a second and a round trip, or if the detector proves that large packets are cut. A long fragment that passes within 40 ms overrules all such evidence for 0.5 s.

With or without evidence, a path that has been replaced in vain is replaced again only after 0.4, 0.8 and then 1.6 s.

The detector is told when large packets last reached a machine, and sends none of its own there meanwhile. A stalled sender learns that from its target's acknowledgements, which speak for all the ranks of its host.
For 10 s after congestion, only [the comparison of sizes](full-link.md#a-full-link) proves a cut of large packets.

## Measured

`tests/faults/run.py slow-link --plain 1` makes each row, on four cores that other jobs shared. Each is one run. Bytes are all that passed the link, headers and heartbeats too, over those of the puts: plain TCP has 1.05.

| Load | Link, and its queue | Plain TCP, s | Before | Now |
|---|---|--:|---|---|
| One put of 1 MB | 1 Mbit/s, 20 ms | 8.3 | 15.9 s, 2.01 | 8.5 s, 1.08 |
| 16 puts of 64 KiB | 1 Mbit/s, 200 ms | 9.2 | 29.0 s, 3.47 | 11.6 s, **1.40** |
| 144 puts of 64 KiB | 10 Mbit/s, 20 ms | 16.8 | None in 30 s | 9.6 s, 1.27 |
| The same | 10 Mbit/s, 500 ms | 8.2 | 18.1 s, 2.40 | 9.4 s, 1.25 |
| 144 puts of 500 KB | 100 Mbit/s, 5 ms | 7.9 | 13.7 s, 2.40 | 8.3 s, 1.08 |
| 1,024 puts of 500 KB | 1 Gbit/s, 20 ms | at least 4.3 | | 4.5 s, 1.06 |
| An exchange of 518 KB among 8 ranks | 10 Mbit/s, 20 ms at the sender | 8.4 | | 7.7 s, 1.10 |
| A scatter of 256 KiB to 32 ranks | The same | 6.3 | Unfinished after 30 s | 6.5 s, 1.10 |
| A gather of 256 KiB from 256 ranks | 100 Mbit/s, 50 ms | at least 4.9 | | 5.2 s, 1.11 |
| A gather of 128 KiB from 64 ranks | 10 Mbit/s, 50 ms | at least 6.1 | | 7.7 s, **1.33** |
| The same | 10 Mbit/s, 100 packets | 6.3 | | **12 to 13.5 s, 1.9 to 2.1** |
| The same | 10 Mbit/s, 1 s | 8.1 | | 12.6 s, **2.15**; a second run **lost rank 0** |

The aim was twice TCP's time and 1.3 times the bytes. Where it is missed, most of the rest is [the failure detector's](bugs/probes-fill-a-very-slow-link.md).
The first 0.3 s of congestion still look like a fault, and cost a pair one to four calls, and often a reset.

In the middle of such a gather, a cut of all packets, of data or of large packets was answered in 2.1 to 2.6 s, with queues of 20 and 200 ms. With relays on, nobody failed (`run.py cut-of-a-slow-link`).

| Steps a second of `halyard bench halo` on four hosts, in turn | Before | Now |
|---|---|---|
| No loss | 3,007 to 3,097 | 2,917 to 3,310 |
| 1% loss of real packets | 100 to 135 | 107 to 149 |
| 5% | 38 to 47 | 37 to 51 |

## Options

| Option | Outcome |
|---|---|
| At most four paths to a peer | The bug's finder tried it: 42 s for 14. Copies still began at the first byte. |
| Smaller fragments | Not built. The size is fixed before anything is known of the link, and a free link would pay a header and a system call for each. |
| The receiver grants turns, as in Homa | Not built. It costs a free link a round trip, and does nothing where other programs fill the queue. |
| Reset a path as soon as its fragments are copied | Not built. Behind a cut of large packets no path would live to time out, and no verdict would come. |
| Reno in place of BBR under congestion | No gain: 1.32 times the bytes either way, for 144 puts of 64 KiB. Never tuning a socket for loss gave 1.26, against 1.26. |
| TCP's longest retransmit timeout cut to 1 s | No gain: 1.38 against 1.32 |
| Patience of 12 s | 1.32 and 1.33, against 1.23 and 1.26 with 4 s. The stalled paths are then given up at the end, with more to lose. |
| Short records always | 1.29 and 1.30, against those 1.32 and 1.33. Too little for its cost on a free link. |

## Wrong guesses

- That a congested link should open no path at all. After a reset it then had one, full of bulk, so no probe passed. The machine seemed silent, and relays were asked for five to ten times as often.
- That a copied path need be closed only once its copy has made progress. If the old path woke first, it finished, and the copy was carried in full: 1.32 times the bytes, against 1.23 to 1.26.
- That random loss never looks like congestion. With 5%, one exchange in three stood still for 0.8 s. Hence the rule for prompt fragments.
- That a cut of large packets would end the evidence. Other senders keep the target crowded, so no relay was called, and a rank was evicted in both runs. The detector's proof now calls it.

## What the simulator still finds

Of seeds 2,000 to 7,000 of `Simulation.KeepsThemUnderCongestion`, none wrote a wrong byte, and all passed over modelled TCP. Four failed on paths that reorder or drop frames, as only `HALYARD_IMPAIR` does, and that also break every 30 KiB.
Seed 3023 was only too slow. In 2790, 3829 and 4026 a path's backlog passed the simulator's limit, given long enough. They were not traced. Such paths are not asked about before a fragment is repeated, which may be why.
