# Behind a full link, pings show a cut late, or show one that is not there

**Found by** the developers, who had listed it by `1ca4a8b`.

**Open.** Three rows of Known defects come from one rule: on a congested network, a cut of data is 160 or 320 pings lost in a row, with nothing heard from that machine.

| | Why the rule stays |
|---|---|
| A sender that is too starved to send that many in time answers late (K78) | With fewer, a full link alone evicts. `Pings.OfAStarvedProcessAreTooFewToMakeAStall` has the same lost pings for the first 6 s, and demands that nobody goes. |
| A cut in one direction is not seen while the peer's own data comes (K79) | A queue that is full in one direction looks the same, and it is the common case, since a link fills in one direction. Pinging regardless would send 400 pings a second into each such queue. The peer's next fragment meets the cut too, and starts its 3 s. |
| A link that loses that many in a row acts as a cut | For 2 s it has passed nothing that a cut would not. One of the two promises has to give, and the answer is in time. |

On cores with many busy ranks the answer can also be late after the verdict, since [the caller's threads wait for a core](../late-answers.md#tracing-the-last-half-second). That has [a page of its own](crowded-cores.md).
The audit's `full link`, with 12 ranks on three cores, answered within 2.36 s in two runs, and within 3.56 s in one that shared those cores with other tests.
Later, still with recovery in place, it was run ten times, with seeds 3001 to 3010, two at a time on four cores. All 130 faults passed. Each run's slowest answer took 2.35 to 2.48 s, so the slowest of all was **2.48 s**.

Both late answers were tried. With six lost pings enough, the starved sender was in time, and so was a false verdict in `Pings.OfAStarvedProcessAreTooFewToMakeAStall`. With the peer's packets ignored under congestion, the cut in one direction
was in time, and a link that still passed some of TCP's packets became a cut, in `Pings.BehindAFullLinkMakeNoStallWhileThePeersMachineIsHeard`. On real processes the second also made a stall of 1.3 to 1.6 s
out of `faults.queue_with_no_room_for_large_packets`, in six runs of six, where 2.1 s evict. Neither was kept.

The wait of 60 s was attacked too: data that was overdue for 1 s counted as a stall, whatever the pings said. With no cut at all, a full link then failed the job in 11 of 12 runs on real processes,
of `queue-with-no-room-for-large-packets`, `put-behind-a-long-queue`, `first-contact` and the start of `cut-pair`. It was not kept.

The pings cannot be made more, since they fill the link themselves: see [overload](../overload.md).

## One unlucky peer

`Pings.BehindAFullLinkAreFewWhileNobodyHearsTheMachine` failed in 21 runs of 3,200, with a stall where none should be. Its link passes one ping in 45, and the jitter decides which of a machine's eight peers gets it.
In each failure that we traced, one peer had lost 320 in a row while the others on its machine went on connecting. That has a chance of (44/45)^320, or one in 1,300, and a run has about ten tries. So a real link like that would soon have lost a healthy rank.

| Option | |
|---|---|
| Under severe congestion, count only the machine's losses | A cut of one port would wait for the start-up timeout. The cut port's own losses make the congestion look severe. |
| Demand 640 of a peer, if its machine has connected during its last 320 | **Chosen.** Chance gives that less than once in a million. A cut of one port behind such a link takes twice the pings. A cut of a machine is as quick as it was. |

The test is unchanged, and then passed 4,452 runs of 4,452. `Pings.BehindAFullLinkMustBeTwiceAsManyWhileOtherPeersOfTheMachineConnect` shows the rule with no luck.

**Tests.** `known_bug.starved_pings`, `known_bug.one_way_cut_behind_a_full_link` and `known_bug.full_link_acts_as_a_cut`.
