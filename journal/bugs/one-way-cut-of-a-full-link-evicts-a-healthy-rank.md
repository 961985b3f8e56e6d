# A one-way cut of a full link evicted a healthy rank, though a relay would have helped

**Found by** a model that tested [the change for slow links](../slow-links.md), at 670f650a. That change caused it, and no release has it.

**How it showed.** Hosts 1 and 2 put 600 KB at a time to host 0, whose inward link has 10 Mbit/s and a queue of 100 ms. Then every packet from host 1 to host 0 is dropped. It also showed if only TCP was dropped, or the transfers were gets.
After 2.55 to 2.7 s: "heartbeats pass but data does not between rank 1 on host 1 and rank 0 on host 0, so rank 1 is evicted".

**Cause.** Under congestion a relay was called only once the peer's machine had been silent for a second. But the other direction worked, so rank 0's probes and TCP's retransmissions kept breaking the silence.
The failure detector knows that a cut may be one-way, and did not wait. Three more rules took any packet from the peer as proof that the direct route works: those that cancel calls, close a relay, and set congestion aside during a detour.

**Fix.** All four now ask when the peer's kernel last confirmed a new packet of ours on a direct path, or such a path last opened. Either takes both directions.
The source is TCP's count of delivered packets. It includes selective acknowledgements, so it also moves on a full link while a lost packet holds up the count of acknowledged bytes.

| Runs in which a rank was evicted | 37323776 | Before | Now |
|---|--:|--:|--:|
| The case above | 0 of 8 | 7 of 8 | 0 of 8 |
| Eight ranks all put to each other, behind queues of 300 ms, and host 0's packets to host 1 are dropped | 0 of 3 | 2 of 3 | 0 of 4 |
| Ranks get from rank 0, the links become free, and large packets are cut both ways | 0 of 2 | 1 of 3 | 0 of 3 |

The last row is too few runs to show a cure. A one-way cut of only the large packets [can still cost a rank](no-relay-behind-a-full-link.md), since small ones are confirmed.

**Tests.** `faults.one_way_cut_of_a_slow_link`, and [the finder's script](../../tests/open/limits/one-way-cut-of-a-full-link-evicts-a-healthy-rank.py).

**Cost.** One more system call for each direct path of an active connection, every 100 ms. In the case above, a round of 1 s takes up to 1.9 s once.
The collapse has not come back: the gather of 64 MiB still takes 6 s and 66 MiB, and the 16 puts 14 s and 17 MB.
