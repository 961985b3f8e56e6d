# A restart at full size

## The question for real machines

Every failure now restarts every rank. On one machine, 64 ranks step again 0.3 s after a kill. One machine cannot run 4,096 ranks of the solver on 1,000 launchers, and its
loopback has no cold routes. So: how long does a restart take at that size, and does a calm job restart with no fault?

We ask first on 300 one-core machines, which is just past the size at which this network's routes go cold, and then on 1,000.

## The method

`halyard-seismic` ran with blocks of 64³ cells, ten noise sources for each rank, and checkpoints in memory. Rank 0 printed every second step, and each launcher kept an event log.
A standstill is the time between rank 0's last line before a fault and its first after it. Traffic passed through tunnels on the machines' own cores, and processors differed by up to a factor of two.
The clocks agreed to about 0.1 s. We compared no checksum at these sizes.

## On 292 machines, every host called the leader

With 1,152 ranks, three kills cost 1.5, 2.1 and 2.2 s. From the ranks' error to the next placement took 0.4 to 0.8 s of that.

The leader was the cause. It exchanged about 1,300 messages a second, and the job found that its machine ran "at 35% of a typical host's speed", and spent a spare on it. The next leader then
was the busiest machine, at 97% of its core against a median of 49%, and the last to see most events.

| Option | |
|---|---|
| Call less often while the ranks are watched | It does nothing for the burst of calls at a failure, and the first failure would find no host with a lease. |
| Let a spare lead | There may be none, and it stops being one when it is needed most. |
| Forward the calls unchanged, in bundles | Fewer packets, but as many bytes: some tens of Mbit/s at 10,000 hosts, by calculation. |
| **Keepers as couriers** | An unchanged call costs the leader 13 bytes. Keepers already have warm connections to the leader and have the news first, so a new leader needs no new connection from any host. |

Each host calls two couriers in turn, so a lost one costs no cold route. We missed the case in which both are cut off: the host ignored the leader's summons, and was evicted. The store's simulation found that.

## On 1,000 machines, with couriers

There were 4,096 ranks on 990 hosts, and ten spares. The job made 24 steps a second. **In 313 calm seconds nothing restarted,** and no host was moved for being slow.

| Event | Standstill, in seconds |
|---|---|
| The start, from the launchers' meeting | 3.1 |
| A killed rank | 1.11, 1.14, 1.31, 1.36, 1.45 |
| A host paused for good | 3.58, 3.60 |
| A host destroyed | 3.46, 3.92, 4.07 |
| A notice to one host; no step was repeated | 2.65 |
| 54 hosts paused, in two waves 5 s apart; the job went on from its latest checkpoint | 13.4, for two restarts |

Rank 0 goes on for up to a second after a distant host falls silent. Counted from 2 s before the first verdict, which is the latest that the fault can have begun, the five silent losses took at least 4.2 to 4.5 s.

| A killed rank's 1.3 s | |
|---|--:|
| From the error to the next placement | 0.15 to 0.22 s |
| New processes, and the table of endpoints | 0.08 to 0.22 s |
| The rest of `halyard_init` | 0.13 to 0.29 s |
| The example's set-up, and the restore | 0.63 to 0.82 s |

So couriers cut the first part from 0.4 to 0.8 s on 292 machines to 0.2 s on 1,000. We did not run the two versions on the same machines.

## What this leaves

**The work that is lost costs more than the restart.** A save stood the job still for about 1.4 s on these one-core machines, so the interval grew to 27 s. With a fault every 12 to 18 s, the job then
restarted four times from one step.

The second wave of the 54 came while the ranks were in `halyard_init`. That restart took 8 s.

Another form of the couriers, written side by side for pools of tasks and never compared with this one, is kept as [a patch](trials/deputies.patch).

In the simulator a tenth of 1,000 hosts went at once, the leader among them, and the next start stepped just past the deadline for a single loss (`record_sim cut 3000009 1 1000`). No invariant was broken. The leases had run out long before. The release came 1.73 s after the closing, which fits a survivor's 1.5 s of grace and one call to a dead courier.
