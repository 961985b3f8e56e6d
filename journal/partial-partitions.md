# A cut between two hosts

## The problem

Eight hosts ran four groups. Host 4 was cut from host 7, which was in another group, and a rank on host 0 was killed. Its group never stepped again.
`tests/membership/partial_partition_test.cc` shows it on the simulator: 24 of its first 36 cases failed. There were two causes.

1. **The cut evicted a host for nothing.** Hosts 4 and 7 observed each other, and any two observers that could not reach each other lost one end. No call was waiting on that pair.
   The replacements started behind the same cut and were evicted in turn, so the view never stood still.
2. **A join needed every edge of the observer graph.** The joiner waited for a *depth*, one more than the least among each process's neighbours. One broken edge held it down for the whole job.

## Options

| | |
|---|---|
| A joiner first checks that it can reach its observers, as in Raft's pre-vote | On paper only. It stops the churn, but group 3 still loses a healthy host for good, which Apart forbids. |
| Leave broken edges out of the depth | On paper only. The joiner would need the graph's diameter without those edges, and nobody knows them all. |
| A bitmap for each join, which never starts again | On paper only. It would be immune to churn, but costs 512 bytes for each joiner, and hundreds join at once. |
| **One bitmap for each view,** of the ranks that have acted on it | Chosen. It needs no knowledge of the graph, and all joiners share it. |
| **Evict only if the two hosts exchange data** | Chosen. It is SWIM's rule: a peer that answers an indirect probe has not failed. |

An [earlier entry](membership-joining.md) rejected the bitmap as too large. That assumed one for each joiner. Keyed by the view's digest, there is only one.

The bitmap is also sent as soon as it gains a bit, where the depth moved one hop with each heartbeat. In the simulator, with 4,000 ranks on 1,000 hosts, 1 to 5 ms of delay and up to
20 ms of scheduling lag, one seed:

| From a host's silent loss until its four replacements are ready | |
|---|--:|
| Depth | 3.66 s |
| Bitmap | 2.50 s |

About 2.3 s of both is the verdict. The simulated spare starts at once, so this leaves out the launchers and the group's recovery.

## What else the cut broke

- **`halyard_finalize`.** With host 0 cut from host 7, every group finished its work and the job then failed. The final barrier's tree has an edge between those two, and evicting one end
  only starts a replacement behind the same cut. Ranks that are finalizing now evict nobody, and gossip their arrivals instead. It is one epoch broadcast for each rank, sent only if some rank is blocked.
- **The grace for a first contact.** Once a standing cut evicted nobody, a new connection across it would have waited 60 s for its first contact. A process that has lost a working route to a machine now gives no such grace.

## Wrong guesses

- That the bitmap could ride along with every datagram. With 64 joiners on hosts of 32 ranks that made 510 datagrams a second for each process, against the test's limit of 500. Two cures for
  the wrong cause gave 504 and 504. The cause was the bitmap's following each batch of updates in a datagram of its own, to a peer that could not yet use it.
- That the tests would notice the new rule everywhere. The simulator's scenarios all had data crossing their cuts. Only four unit tests and one fault test relied on an eviction between idle observers, and each now declares traffic between the two.

## What it costs

While an idle cut stands, the alert stays on, so every process sends twice the heartbeats, each with a byte for each host.

## The rules in version 0.2

A peer that has been asked for an answer, and has sent nothing directly for 0.6 s, gets copies of its datagrams, and is asked to send copies too (`src/detector/detours.h`).
One goes through each of [the pair's relays](relays.md#a-relayed-path), and one from a new port. The rest of this page is about cuts that no copy and no relayed path gets round.

Such a cut matters only if some call needs it. So **it evicts nobody but one of two processes that have exchanged data
in the last few seconds, or have connected in a set-up call.** Otherwise the alert stays on, the two learn of each other
through the rest, and the first data that meets the cut brings the eviction. Once a process has made a group smaller than the job, its earlier
connections in the world's tree count only while they stall, since they join ranks of different groups. So do those that a halo object on the world makes in that tree. So do the partners of a group or halo object that has been destroyed. Its datagrams tell the other end to do the same.

A process remembers for `HALYARD_STARTUP_TIMEOUT` that it lost a machine's heartbeats to such a cut, or until it hears that machine again. Another rank there gets no
grace for its first contact.

Every process gossips the pairs that it cannot reach. To choose which end of a pair to evict, an observer builds a greedy vertex cover of all
the broken pairs: it takes the host that is in most pairs, drops those pairs, and repeats until it has taken one of the two. So a few hosts that explain
many broken pairs are the ones that go. A host that hears no majority, or whose observers have left it none for 0.4 s, is taken first. Ties go to the host with fewer living ranks, and then to the higher index.
A pair that has led to an eviction still counts for 7.5 s, so that a host which loses its peers one by one is evicted at the second pair.

Early in a cut that takes seconds to spread, only one or two of a host's dozen pairs may be broken. So in a job of over 32 hosts each end of a broken pair also probes 32 other hosts, its *witnesses*, with
each heartbeat, and gossips how many do not answer. Unless one end is in at least two more pairs than the other, the end that misses clearly more witnesses is evicted; if it is in fewer pairs, it must miss over three times as many.
If the other end has meanwhile gone silent to everyone, it is evicted in any case. So a process evicts itself only once that end has been heard again, or after 0.3 s if news of the majority is as slow.

Heartbeats cannot show which end of a stall is at fault. So unless the network is congested, both ends send full-size [pings](full-link.md#stalls) to three other hosts (`src/detector/data_witnesses.h`). An end that
reaches none of them for 0.5 s counts as having no majority, and all the ranks of its machine are evicted. If every host that it observes is in a broken pair with it, it pings those,
provided that it still hears at least two.

A process that only waits has no stall. It evicts a data peer that it has not heard for 2.5 s, if that peer ran during the silence and has since gone silent to everyone.

`halyard_finalize` runs its barrier over TCP on a fixed tree. If a cut breaks that tree, the ranks gossip their arrivals instead (`final_barrier.h`).
