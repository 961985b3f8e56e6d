# Knowing that everyone has fenced

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

A replacement may start only when every living process has fenced its predecessor. There may be 4,095 of them, on hosts that it has
never reached, and hundreds of ranks may be replaced at once.

## Options

These were compared on paper.

| | Why not |
|---|---|
| Ask each one | 1,000 cold hosts for each replacement; 1.6 million datagrams for a tenth of the job. |
| An echo down a tree and back | The tree must be repaired after each failure during the join, once for each replacement. |
| Gossip a bitmap of those who have | 512 bytes for each replacement in each beat. |
| A depth in each beat | Chosen: nine bytes, however many are joining. |

A depth of *d* says that everyone fewer than *d* hops away holds the view with this digest, and has acted on it. Views only
grow, so a digest never comes back. Any change resets the count, which is all that a failure during a join needs. The graph is a
function of the view, so the replacement can work out how deep is deep enough.

The price is time. Depth travels with the beats, so a join takes up to 0.2 s for each hop, and starts over whenever the
view changes. It also needs every edge of the graph to work, and for that it was [replaced by a bitmap](partial-partitions.md).

## Two claimants

Letting the higher token win would have been simple, but some processes would already have been given the loser's card under the
same incarnation. So both fail, which every process can be told in the ordinary way, and they try again after a random wait.
A sponsor that has accepted one never admits the other, so the second round nearly always settles it.

## When no sponsor is left

A soak test killed all four ranks of a one-host job within 0.3 s, and about one run in six waited out the start-up deadline. The
simulator had only ever killed everyone at the same instant. Spreading the kills, with a launcher that restarts each rank at once
(`tests/membership/all_ranks_exit_test.cc`), stuck in 51 seeds of 400. In between, the dying had admitted some claimants, and then:

- an admitted claimant's knock no longer carried its predecessor's exit;
- two that had been admitted each took the other for a living member, though both were knocking;
- one remembered the admission of a process that had since died, whose launcher had never heard of it.

Having the launcher declare the job empty would have been shorter, but it cannot tell: a claimant may be a member before anyone has
said so. So the claimants work it out. That left 2 seeds in 4,000, in which the new job reused an incarnation that one claimant knew to
be dead, and so evicted a healthy replacement. That claimant had been waiting out the random delay meant for rivals, or had never
knocked at that door. Now it waits only after a verdict, and knocks back at anyone who asks for a used incarnation.

## Leaving

4,096 `LEFT` verdicts would be 4,096 facts to flood, for no gain: the first shows that everyone has reached the final barrier. So only
the first counts, and no verdict follows it. That also settles the race between a rank's leaving and its exit.
