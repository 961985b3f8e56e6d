# Slack for lock-step

On 216 two-core machines one step in a hundred takes over 25 ms, and every stall spreads. `bench/lock_step.py` models ways to give the hosts slack.

We chose its stalls by eye to match those machines. They made 136 exchanges a second on 27 hosts and 110 on 216. Rare, long stalls (12 ms, for 1% of the time) did not fit: they
made 27 hosts 2.5 times as fast as 216. Frequent, short ones did (2.5 ms, for 15%). A host has 2.5 ms of work for the exchange, and as much for the stencil. Each figure is the range of two seeds, summed over the shots.

    steps/s (p99 of a cycle) on hosts              27            216           1000
    exchange alone                       118-119 (26)   102-106 (28)   100-100 (28)
    one sweep                              79-80 (32)     71-73 (34)     68-69 (37)
    interior during the exchange           78-79 (32)     69-71 (34)     67-68 (36)
    two steps an exchange                  76-78 (48)     69-70 (53)     68-68 (54)
    the same, if bytes were free          99-100 (40)     88-92 (44)     85-86 (45)
    ghosts a step early                    67-67 (52)     63-65 (54)     63-63 (55)
    the same, for no more bytes          100-101 (39)     92-95 (41)     90-91 (43)
    two shots in turn on a rank          124-125 (34)   113-117 (36)   110-112 (39)
    two shots on ranks of their own       99-100 (41)     88-91 (47)     87-88 (49)
    four shots on ranks of their own     113-115 (60)   104-108 (70)   105-105 (70)

- **Wider ghosts lose,** whether they come every second step or a step early. They gain slack, and pay it back in bytes and repeated cells. The model even spares them their worse compression.
- **Two shots in turn on a rank win,** by 1.6 times. Each shot's strips have the other's whole step in which to travel, at no cost in bytes. It is `halyard-seismic --shots 2 --interleave`.
- We guessed that giving each shot its own ranks on every host would do as well, and built that first ([the patch](trials/shots-on-own-ranks.patch)). In the model it gains only 1.25 times, we think because
  shots that share the processor finish together and then wait together. On one quiet machine, which has no stalls, it made 115 to 123 steps a second in all, against 119 to 123 for one shot.

With no stalls, on two imitated hosts, the option made 374, 423 and 518 steps a second in all, against 431, 428 and 459 for one shot. [On real machines](step-at-size.md#a-quieter-216) it gained 1.2 times.
