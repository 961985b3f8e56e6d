# When every rank was replaced, the first could take half a minute to admit itself, or never did

**Found by** the membership simulator.

Seed `41087926` of the simulator, 36 ranks on 3 hosts with 10% loss, took 28 s. Larger jobs were worse, with no loss at all: none of eight with 128 ranks on 8 hosts had started again after 25 s.

**Cause.** The lowest joiner admits itself only when every joiner on another machine has asked it within 0.4 s, since [one that has stopped asking may be a member behind a cut](one-side.md). It asked only eight of them itself.
One that had never had its request asked it only as one of all the ranks in turn, which takes longer than 0.4 s from about 32 ranks.

**Fix.** Once no member is left, the lowest joiner also asks those that it has not heard for 0.2 s, eight in each round. They then ask it in every round. The condition for admitting itself has not changed.

**Tests.** `AllRanksExit.AreSoonReplacedOnSeveralHostsOfALossyNetwork`, and that seed.

| Simulated job | Before, s | Now, s | With 10% loss, s |
|---|---|---|---|
| 3 hosts of 20 ranks | 3 to over 25 | 2.5 | 3 |
| 8 of 16 | over 25 | 4 | 6 to 7.5 |
| 40 of 2 | over 25 | 13.5 | 14 |

In the last, joiners search slowly at first, to spare a large network.

**Cost.** Up to 80 more datagrams a second from one joiner, while it waits.
