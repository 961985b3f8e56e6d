# A one-way cut of a full link evicts a healthy rank, though a relay would help

**Open, and new since 0.3.0.** A model found it, testing 670f650a. No fix has been tried.

**How it shows.** Hosts 1 and 2 put 600 KB at a time to host 0, whose inward link has 10 Mbit/s and a queue of 100 ms. Then every packet from host 1 to host 0 is dropped. It also shows if only TCP is dropped, or the transfers are gets.
After 2.55 to 2.7 s: "heartbeats pass but data does not between rank 1 on host 1 and rank 0 on host 0, so rank 1 is evicted".

**How often.** 7 of 8 runs on 670f650a, and 0 of 8 on 37323776 at the same time on the same cores. With no cut, 0 of 4. The shorter script that is kept here showed it in 4 of 4 after b9cfb9b0, and in 0 of 3 on 37323776.

**Likely cause, from reading.** Rank 0 stays crowded, or says so in frames that still reach rank 1, so `is_congested` holds at the cut sender, and `service` wants no relay.
The only way left is `is_unanswered_behind_a_queue`, which needs `host_last_heard` to be over a second old. But the other direction works, and rank 0's probes and TCP retransmissions keep renewing it.
The detector does not wait, since it discounts the peer's packets. `leave_relays` and `note_detour` make the same assumption: that any packet heard directly means that the direct route works.

**Test.** [`one-way-cut-of-a-full-link-evicts-a-healthy-rank`](../../tests/open/limits/one-way-cut-of-a-full-link-evicts-a-healthy-rank.py), which is expected to fail.
