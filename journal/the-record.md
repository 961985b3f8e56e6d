# The record, its keepers and their leases

## The problem

At d20d084 ranks admitted replacements and launchers placed them, and each waited for the other. Eight open bugs came from that. The
launchers' Paxos could overrule a value that had been chosen, which was safe only because a majority of the ranks stood behind it. Once every
failure restarts all the ranks, no rank is alive to stand behind anything. So the launchers need agreement of their own.

## A library, or our own

| Option | |
|---|---|
| Canonical's libraft 0.15, the one Raft library for C that Debian 12 has | We read its header, and did not build on it. Its `raft_io` would take our transport and a simulated clock, at the price of 15 callbacks and an encoder for its messages. It adds or removes one server for each entry, so losing a tenth of 1,000 hosts would take 100 entries, or else the other hosts would need a second protocol of ours. Its interface does not say when a majority last answered, which the leases count from. |
| The old acceptor, with a disk | A disk would put a sync on the path of every restart, and a job has no directory unless it is given one. |
| **Paxos with a lasting leader and one proposal at a time** | `keeper.cc`, about 170 lines. The keepers of one version choose the next, so one entry can replace any number of them. |

It needs no disk because a vote belongs to a launcher process. A machine that starts again has a new token, and no vote until the record gives it one.
The price is that a job ends if a majority of its keepers goes at once. It then resumes from its directory, as a new job.

Launchers send state and not news. Each repeats one report, so a new leader needs only the record and the next report of each host.

## Leases, and the exception for a full link

Nothing fences the files that a program writes, so the old processes must have ended before the next first step. A lease gives that: a launcher that has not heard
from the keepers for 3 s kills its ranks. But a full link can starve a lease for longer, while data still moves, and that must fail nobody.

| Option | |
|---|---|
| Kill at the end of the lease, always | In the simulator a starved control plane restarted the job at the third seed. |
| A long lease | Every lost host would cost all of it. |
| **Ranks whose own detector runs, and has heard of no failure, outlive the lease** | They are *watched*. They will notice within 3 s when the others go, and their launcher then kills them at once. |

So the planner waits for two things before it takes a silent host's processes for ended: its lease, and the time that watched ranks need to notice. That is 1 s after a verdict
that they are silent, and otherwise 5 s after the closing. A rank's report can only shorten the second wait. Those numbers proved unsafe, and [a proof](old-ranks.md) has replaced them.

No design ends the processes of a machine that is paused. When it wakes, its ranks race their launcher, and may write to a file in that moment. Nothing that they send lands.

## What the simulator found

`tests/record` runs the real node, planner and duties, with a model of the ranks.

- **One real bug, of speed.** A keeper that learned a version from its own leader noted that "another leader may have led until now". Each commit thus moved the bound on
  earlier leases, and a lost host cost two leases. No invariant of safety could show it. A deadline in simulated time did.
- **A wrong guess about the simulator.** Its first 30,000 storms found nothing, and it then missed 4 of 11 planted bugs, three of them in the leases. A cut took ranks
  and launchers together, so each of the two waits hid a bug in the other. With cuts that take first the one and then the other, and cuts in one direction that last, it catches all 11.
  `tests/record/plant_bugs.py` repeats that.

- **The store's simulation found another.** Of three keepers, one crashed and a second was drained within 2 s. The leaver handed its vote to the two others, of which one was dead. New keepers must now have been heard since the
  leader first wanted them.

With couriers, 200,220 new seeds broke no invariant. Most had 3 to 9 hosts, one in 25 had up to 64, 200 had 100, and 20 had 1,000. One of those 20 [missed a deadline](restart-at-size.md#what-this-leaves).

## What only real jobs found

**Two leaders in turn.** When the lost host was the leader, the job often stood for 0.5 s longer. On a busy machine the second candidate began before the first had won, and then had to wait out the leases that the first might have granted.
Now a keeper that supports an earlier candidate holds back for 0.2 s. The table has the seconds until 64 ranks on 16 launchers stepped again, on four cores that other work shared. The two were timed in turn.

| | Ten runs, sorted |
|---|---|
| Before | 3.53, 3.70, 3.89, 3.91, 3.94, 3.95, 3.99, 3.99, 4.00, 4.03 |
| After | 3.45, 3.48, 3.48, 3.49, 3.52, 3.53, 3.55, 3.66, 3.98, 4.14 |

A trace of the slow runs that were left showed the same thing again. The keepers took eight turns by their place in the list, so places 8 and 16 stood in the same millisecond, ahead of place 1. A keeper that had supported
the later one still supported the earlier, and both won. `note_learned`, the other suspect, never ran in a leader.

Now the turns hold 1, 1, 2, 4, 8 and 15 keepers, so a lost leader has a single candidate, and a keeper's first support binds it for 0.15 s. No rule about leases has changed. The two changes were not timed apart.

| | Before | After |
|---|--:|--:|
| Real runs of 20, in turn, in which the ranks were let in after 3.7 s or more | 6 | 0 |
| `record_sim leader`: seeds of 200 that step late, on 17, 31 and 40 hosts | 13 or 14 each | 0 |

**A deaf leader cost a healthy host its lease.** Fresh seeds of `record_sim apart` failed in 8 of 1,500, and the binding support made that 16. In the one that we traced, on 47 hosts, the old leader went on leading for a second, then stood again and held the others back,
and its successor let 0.8 s pass before it told the couriers. Now a leader that gives up stands last, and a new one calls the keepers at once. The ten seeds that we replayed pass, and so did 500 new ones. On 40 hosts one seed of 400 still failed, and two small changes of timing each broke another.
So a leader that gives up now says so, and nobody waits 0.65 s for its silence.

**Two hosts and a spare.** Two hosts have no majority without each other until the spare has a vote, which took up to a second. The spare's calls to a hub that was not yet there had backed off to 1 s, its first call to the leader could come too soon and was repeated after 0.25 s,
and the leader then waited to hear the new keepers. Now it calls every 0.1 s, repeats after 15 ms, and gets its vote at once, since one more beside an even number needs no larger majority. When a host's launcher was killed as its rank left `halyard_init`, 8 real jobs of 12 ended before, and none of 12 now.
That left some tens of milliseconds after the founding, for which [the ranks now wait](bugs/host-lost-before-the-spares-vote.md). We did not put the spare in the roster, since two hubs that saw different spares would propose different jobs.

**Blame in a job of two.** With a spare whose firewall dropped UDP, each end accused the other, and the healthy host lost its ranks. With three hosts nobody accused anyone, since ranks that have never heard each other wait out the start-up timeout.
So a failure that only the network explains is now laid on a host that has never worked, and with such a host a start has 10 s.

## Not done

A spare that dies just before it is chosen, or while its ranks start, costs a second restart: 5.3 s and 10.8 s in all, against 0.5 s and 3.7 s. A roll call of the spares [has since cured the first](bugs/dead-spare-uses-a-restart.md).

In a large job the hosts call the leader through the keepers: see [a restart at full size](restart-at-size.md).

## The times of a takeover

| After a host falls silent | |
|---|---|
| 2.3 s | [The ranks notice](membership-heartbeat-vector.md#the-protocol-in-version-02), and tell their launchers. The record closes the incarnation, and every host ends its ranks. |
| 2.8 s, or [2.4 s if a spare is free](restart-timeline.md) | The hosts that have not answered are dropped. The record opens the next incarnation, and the hosts start its ranks. |
| 3.3 s | The silent host must have ended its own ranks by now, so the new ones return from `halyard_init`. |

- **A host on which the job cannot run gives up its ranks.** That happens to a spare after two starts have failed there, which use no restart. It happens to one of two
  hosts that cannot reach each other even through [a relay](../docs/failure.md#a-bad-network), at once if a spare is free, and otherwise at the second failure. Such a machine stays in the job, as a spare of last resort.

- With `--restarts`, a job begins no sooner than 0.5 s after the rendezvous has opened. By then a job that is still running on spares has called it,
  and the new launchers stand by for that job. If it calls later, the new job is ended with status 1.

A launcher that has not heard from a majority for 3 s kills its ranks, unless they are still in touch with the job's other ranks. It then tries to come back for `HALYARD_REJOIN_TIMEOUT`.
It gives up after 3 s if half of the launchers that vote are known to have exited. So a job on two hosts outlives the loss of one only if it has a spare.

- A launcher that is silent while its ranks run is given up after 20 s. Without `--tasks`, time in which the ranks find a link full does not count.

## The leader's packets at rest

On 216 real machines the leader's sent 500 more packets a second than the others, and used 27% more processor time. In lock-step the busiest machine sets the pace. Five times a second it sent each of 30 keepers a Lead and a Grant, and TCP acknowledged each Follow by itself.
These are the leader's TCP segments and wake-ups in a second, with 90 idle launchers on one machine. Each is one run of 5 s.

| | Out | In | Wake-ups |
|---|--:|--:|--:|
| Before | 573 | 544 | 188 |
| A courier sends its batch when the Lead comes | 467 | 630 | 132 |
| **The Lead rides on the Grant, and the Follow on the next batch** | 154 | 304 | 151 |

A Follow that waits for a batch would make every lease 0.2 s shorter. So the keeper adds the time for which it has held the answer to the stamp, and counts that moment as its last answer to the term, which is what the next leader waits out.
Proposals, and keepers that have sent no batch for 0.3 s, get a Lead of their own as before. So do all the keepers of a job with no couriers.

Rarer calls while the ranks are watched were ruled out again: the first failure would find no host with a lease. Fewer keepers would move the packets to the couriers, which at 1,000 hosts already answer 130 calls a second.

## A task that saves while it is cut off whole

Its save waits for the keepers, and so is answered only when the cut heals, or never. We looked at two cures on paper, and built neither. The task's hosts cannot tell that cut from a full link, which starves their leases in the same way.
To fail the save when the lease ends would break the group, and so a full link would fail healthy ranks. To tell the ranks just before they are killed would give them an error after 9 s and not 3, and would make every such restart later. It stays a known defect.
