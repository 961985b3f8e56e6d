# Starting on a network that is slow to open its ways

Older words here: a *watcher* is now an observer, the *watch* the failure detector, a *beat* a heartbeat, an *alarm* an alert, the *roll* the heartbeat vector,
a *dispute* a partial partition, a *claimant* a joiner, its *knock* a join request and its *sponsor* an introducer. To *press* or *nudge* is to probe, and *wary* is congested.

## The problem

Seven of 41 jobs on 300 and 360 machines took over 10 s to start, or never did. The first job on the 360 ended after 9.5 s, before any step, when three ranks of
one machine were evicted as unreachable. No fault had been injected. What we found at the time:

- It is not the rendezvous. In the job that never began, the table had gone out and the ranks were beating for all of the 48 s. A slow start on 300 was the same.
- It is not every new pair. When each machine greeted six strangers at once, all 1,080 pairs answered within 0.1 s, and none then fell silent for over 0.5 s.
- It is not idleness alone. Jobs that were started after 46 and 68 s of silence took 1.6 and 2.6 s.
- Single machines do stall. In one running job, `halyard why` showed a wait of 1.1 s, and the only unanswered dials anywhere were between one machine and two of its neighbours.

We could not make it happen again, and left it open. The verdict named only its victim, so we did not even know which two machines had lost each other.

## What the logs had been saying

Each machine had logged its kernel's counters before and after the job. Apart from the rendezvous, only four had resent more than five TCP packets: 16 to 27 each. They
seemed unrelated, until we worked out the watch graph and the tree for that job. **Three were watchers of one and the same fifth machine, and the fourth was its parent in the tree.**
That fifth machine was also the first to end, by 60 ms. The evicted ranks were on one of the three.

The rest is inference. The ways *to* one machine were shut from the start, and the resends were the network's own tunnels trying to open. A pair that has never been heard is not judged
during start-up, so one of those ways must have passed something at about 7 s, and then stalled again.

There was a second cost. Start-up waited for every one of a thousand pairs of watching machines, though it needs none of them to move data.

## Options

| | For | Against |
|---|---|---|
| A longer failure timeout | No code | Every answer is late, for the whole run |
| Evict nobody until the whole job has started | Simple | The last way to open is the likeliest to stall, and would be trusted at once |
| Evict only if data needs the way | A way between mere watchers would never cost a rank | A replacement's fencing is confirmed along those ways, so one that stays shut blocks every join |
| Set-up calls wait until each slow way has settled | The 3 s would hold without exception afterwards | 5 s more for each of three phases, against a target of 30 s |
| **A way that was slow keeps its start-up deadline until it has settled** | Only ways that have shown themselves to be bad get the excuse | A true cut of such a way, in its first seconds, is answered late |

`first_contact.h` is the last. It applies only to disputes, so the loss of a host or a rank is answered in 3 s as before. It applies only in jobs of over 32 hosts, since on a small network a
late first word means a late process. In those jobs start-up also goes ahead after 10 s with half of the watchers on other hosts.

At first it did so at once, and the runs on 300 and 1,000 machines had that form. One simulator seed in 100,000 then killed a host and all its watchers just after such a start, and the answer took 7.8 s:
the job was running, but still as patient with new watchers as one that is starting. After 10 s, the rest of the job has stopped being so.

`tests/membership/cold_start_test.cc` stages the failure. Three of its tests fail without the cure, and the rest show what it must not give up. The launcher of a process that evicts now
prints both ends.

## On real machines

Fifteen jobs on 300 and 1,000 machines then started with no eviction. That proves little, since those machines were never slow to open a way. On the 1,000 a first word often took 1 to 3 s, probably
because host 0 needs that long to hand out the table.

## Wrong guesses

- That there was nothing more to learn without the machines. The logs had the answer; we had read them one machine at a time.
- That half of the watchers are as good as all, since one is enough to see a crash.
- That one word from a peer shows that the way is open.

## The rules in version 0.2

A process returns from its start-up when its observers have answered, or when any verdict comes. Until an
observer has been heard once, its silence does not count before the start-up deadline.

A job of over 32 hosts opens thousands of network routes at once, and [a few are very slow](cold-start.md).
So there, after 10 s, half of a process's remote observers are enough. If a peer's first packet takes over a second, a cut between the two evicts
neither until they have been in touch for 5 s without such a gap, or the start-up deadline has passed (`first_contact.h`).
Heartbeats and data each have such a grace period. A gap in data counts only if an acknowledgement was overdue.

`halyard_connect` and the final barrier give a first contact the start-up timeout. In a job of over 32 hosts so do all set-up calls and messages for one such timeout after `halyard_init`.
That is for a route that is slow to open. So a contact that is 0.5 s late has its machine probed by datagram, and while the answers come it is a [stall](full-link.md#stalls) like any other (`open_routes.h`).
After a gap of 0.6 s in those answers, the route must first work for 5 s.

The cut that caused a restart may still stand, so a restart is less patient. Its first contacts are probed as just described. In a job of up to 32 hosts, an observer whose host
only others have heard for 1 s is behind a cut, and the start goes on without it. If data must cross that cut, one end is evicted, and after two such restarts the launchers move its ranks.

After a restart, the ranks of a lost host may be *guests* on the others. A guest is observed, counted in the majority and lost together with its host's own ranks, and shares memory with them.
The index that a rank first had is its *home*. Collective trees, grid placement and `halyard_host_of` use the home, so that all incarnations agree. `halyard_current_host_of` gives the present index.
