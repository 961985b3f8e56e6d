# Two late answers

## A caller that is cut off just after another fault

A host fails at 0 s, and the caller's host stops receiving at 1 s. The verdict comes at 2.3 s and never reaches the caller, which finds that it has no majority at 3.5 s.
The contract says that where two faults force the choice, the 3 s win over keeping the caller in the job.

| Option | |
|---|---|
| Give up on the majority after 2 s, and not 2.5 | On paper only. It covers cuts up to 1 s after the fault and no later, and leaves a pause of 1.5 s a margin of 0.3 s. |
| Give up when an alert has lasted 1.9 s and no majority is heard | On paper only. An idle partial partition keeps the alert on for good, and any hiccup would then evict. |
| Give up when a verdict is overdue and the heartbeat vector is stale | On paper only. In a large job that is short of processor time both are normal, so one lost host could end the job. |
| **Give up when a verdict is overdue, and most observers have been silent for 0.4 s** | Chosen. The evidence is direct, and needs two faults. |

`tests/membership/two_faults_test.cc` cuts the second host 0.4 to 2.2 s after the first fault. Fifteen of its 56 cases were late before, and none is now.
On real processes with a gap of 1 s, the old code answered after 3.55 s. The new answers within 2.76 s for gaps of 1 to 2.1 s.

The first version was wrong, and the unit tests did not show it. It kept a suspect on its list after everyone had stopped suspecting it, so a second short pause found a verdict "overdue".
Five of 6,000 simulator seeds lost a healthy rank that way. A suspicion now ends when newer word of the suspect's host arrives without it.
Two of 12,000 seeds with spares then showed another. Reports named a rank and not its incarnation, so a replacement inherited its predecessor's silence. They now name both.

What remains is a caller that has neither heard the alert nor exchanged data with the failed rank when it is cut off. It knows of no first fault.

## A cut of data behind a full link, on crowded cores

A verdict there needs 160 lost pings in a row. With 16 busy ranks on each core a process [sent 15 to 50 a second](overload.md#what-remains), because the pings went from the agent's loop, which competes
with the program for a core and for its lock.

| Option | |
|---|---|
| Count lost pings by host | On paper only. A starved process sends them in bursts, and a full queue drops a burst as one, so the count would overstate the evidence. |
| **Send the pings from the detector's thread** | Chosen. That thread does little else, and has a higher priority where the system allows it. The agent only lists the peers that owe it an acknowledgement. |

These are `tests/audit/full_link.py`, cut down to six cuts of a pair for each run: four of TCP both ways, one of TCP one way, and one of everything. There were 64 ranks on 8 hosts and 4 cores,
on a machine whose other work kept its load between 40 and 200.

| Pings from | Slowest answer to a rank that stayed, s | To one on the two hosts, s | Violations |
|---|--:|--:|--:|
| The agent's loop | 3.55, 3.71, 4.33 | 3.95, 3.69, 4.54 | 52, 19, 44 |
| The detector's thread | 2.47, 2.58, 2.71, 2.49 | none, 2.49, none, 2.34 | 2, 0, 4, 1 |

So the first verdict now comes in time, but **three of four runs still failed.** In two, one and three evicted ranks recorded no answer on their main thread, and one more was answered after 3.37 s.
In the two such records that were read, the waiting threads had their answers within 2.1 s. Their main threads seem to have been in calls across the cut or the full link until a later eviction, and the launcher killed them half a second after that.
The records do not say when those calls first met the cut. The other two violations were failed quiets that took 0.6 and 0.7 s.

## The time between a verdict and its answer

We then timed each verdict, each exclusion and each failed quiet, with its processor time and its time in the run queue. About fifty threads share each core, so **each millisecond of work takes 50,** and
a thread that is preempted while it holds the agent's lock keeps it for a quarter of a second. Every violation came from one of these:

| Seen | Cause | Cure |
|---|---|---|
| A rank's own pair evicted up to 1.5 s after the first | Each of eight peers on the cut machine needed its own 320 lost pings, at half the rate. The detectors took half of all the processor time. | The peers on a silent machine share one rate and one count. |
| A verdict held up for 0.7 s, with no time in the run queue | The detector queued for the lock behind threads that each had to be scheduled in turn, and behind a whole poll. | A thread that reports a failure gets the lock first, and polls are short meanwhile. |
| Failed quiets of up to 2.9 s, with 27 ms of processor time | One buffer was copied once for each of 56 send windows. The lock was given up after every 5 ms of *elapsed* time, so at each preemption. | One copy, and slices of processor time. |
| Evicted ranks with no answer | The launcher killed them 0.5 s after *another* rank had reported the verdict. Some had not yet read it. | A rank that has had to wait for a core gets 1.5 s. |
| The first verdict at 2.5 s, which left too little | A stall's limit had a margin for a pause, which a congested job rules out by other means. | 2.1 s under congestion. |

These are the six cuts of a pair as before, with 64 ranks on four cores of an otherwise quiet machine, built with `-O1`. Each row adds to the one before, and has the seeds 2 to 7.

| | Runs that failed, of 6 | Violations | Slowest answer, s | Slowest failed quiet, s |
|---|--:|--:|--:|--:|
| Before | 5 | 18 | none | 2.36 |
| Shared pings | 6 | 75 | none | 1.48 |
| 2.1 s, and retries for the lock; priority in three of the runs | 4 | 14 | none | 2.89 |
| Priority in all, polls that stop for it, and one copy | 2 | 2 | none | 0.62 |
| The launcher waits | 1 | 3 | 3.05 | 0.85 |
| A failing call's own polls are short too | 0 | 0 | 2.87 | 0.56 |

The whole of `full_link.py` has seven more kinds of fault. With the fifth row's code it failed in all of six runs, nearly always when a whole host was cut off, with answers of up to 3.6 s.
The detectors were then taking 70% of the processor time, to ping a machine that nobody heard. Such pings prove nothing under congestion, so they are now sent at a tenth of the rate.
In three runs of six such cuts each, the violations fell from 201 to 14.

| Later code | The six cuts of a pair: runs, failed | The whole test: runs, failed |
|---|--:|--:|
| Slow pings to a machine that nobody hears | 8, 1 | 4, 1 |
| A host that yields to a spare leaves its ranks their moment | 12, 1 | not run |

In the first row, two violations were ranks with no answer. One was traced: its host had been evicted twice within a minute and yielded to a spare, and that path killed its ranks at once. It now leaves them their moment.
The other two were answers at 3.01 and 3.02 s. The test notes a cut before it starts `nft`, which takes 0.1 to 0.4 s on these cores, and that time counts against the 3 s.

**So the test does not yet pass every time.** The one violation in the last row was a main thread whose call returned after 2.99 s and was recorded at 3.01 s, a second after the job's first answer. Why it was so late was not traced.
The other eleven runs' slowest answers took 2.47 to 2.89 s.

### Wrong guesses

- That sharing the pings would be enough. Alone it made things worse. The old first verdicts had come early by luck: among 128 pairs, one had usually lost its pings to the full link for a second before the cut.
- That the order of the lock's waiters was the main delay. Priority alone changed little, because the holder's poll was as long as the queue.

We did not raise the priority of the thread that holds the lock. Only root may, so it would have passed the test and helped no user.

## Tracing the last half second

A temporary build logged each verdict, each long wait for the agent's lock, each long poll and each long yield. When a host is cut off, half of the processes know the verdict 2.3 to 2.5 s after the test's
start of the cut. The slowest answers came about 0.5 s after that, from four causes that add up.

| Cause | Cost, s | Cure |
|---|--:|---|
| After a long poll, a waiting thread yielded to the lock's other waiters before it looked for a failure. | 0.2 to 0.3 | It does not yield once the view has changed, or while a thread has priority. |
| Each of a host's eight verdicts took the lock by itself, and between two of them another thread could take it and be preempted. | 0.1 to 0.2 each time | Verdicts that come together take the lock once. |
| A failed quiet counts its 100 ms from when its thread runs, and not from the verdict. | up to 0.2 | Not cured. The membership view would have to note when it last changed. |
| The lock's holder is preempted when the verdict arrives. | up to 0.4 | Not cured. It may be in the middle of a write from the failed process, so by Fencing no call may be told before it has finished. |

These are all the runs of the whole, unchanged `full_link.py`, with 64 ranks on four cores that were set aside for it, on a busy machine. The build was `-O1`.

| Code | Seeds | Slowest answer, s | Failed |
|---|---|---|--:|
| Before the first waiter for the lock slept (`0c659c3`) | 2 | 2.94 | 0 |
| After it | 3, 4 | 2.81, 2.81 | 0 |
| With half of the first cure (it still yielded to the detector), and the log | 5, 6 | 2.76, **3.001** | 1 |
| Both cures | 7, 8 | 2.60, 2.87 | 0 |
| Both cures, at `f9e6d6a` | 6, 9 | 2.84, 2.997 | 0 |

The late call was a quiet, which waited 0.28 s for the lock and then gave the living their 100 ms. **These runs do not show that the cures have widened the margin,** which was 3 ms in the last.
Each cure removes a delay that the log showed, and has a test of its own.

Three more runs, with the log and six cuts each, shared their four cores with compilers and other tests. The two without the cures had 0 and 152 violations, with answers of up to 4.25 s. The one with half of the first cure had 11,
and **lost four healthy ranks:** their detectors waited 2.2 to 2.6 s for the lock, and so sent no heartbeats.

The log itself did harm. Some of its lines were written under the lock, and all processes wrote to one file. In both of those four ranks' logs that were read, such a line came just before the long wait. So the logged runs
overstate the delays, and a later trace should keep its entries in memory. The weakness is real all the same: the thread that sends heartbeats should not be the one that waits for the lock.

## Telling a mute host's programs the truth

A host that [goes mute](spreading-cut.md#what-is-not-cured) can tell its own ranks of a verdict that never leaves it. We looked, on paper only, for a cure that changes no verdict.

| Option | |
|---|---|
| Hold the error until another host acknowledges the verdict | A host that went mute just before its verdict is excluded up to 2.3 s later, so the answer would be that much late. |
| Hold it briefly, and then report that there is no majority | A lost acknowledgement looks like a lost verdict. On a full link a healthy rank would be told that it is out, and would exit. |

So it remains a known defect.

## Two answers that only the launchers can give

**A save behind a cut in stages** stood for 4.2 s. A rank of another group had been given an unconfirmed verdict 2 s earlier, but its launcher held that back in the hope of a better account.
Either it or the accused is then out, so with restarts the launcher now closes the incarnation at once. The audit's trial 74000 then kept every promise in 21 runs of 21.
If the first stage gives no rank a verdict, a save can still wait for the mesh's relays, and then 3 s more. A timeout on the save itself was not built, since a full link would trip it.

**A host that is cut off before `halyard_init`** answered its ranks after 7.8 s, and then only because the cut had healed. It now does so 2.7 s after the call that last renewed its lease, when the keepers
have given it up. The last 0.7 s are counted as the launcher sees them, so that a job which was stopped as a whole has the time to renew its leases.

## Confirming a verdict

A verdict comes true only if it reaches the majority. So a program is told `SILENT` or `UNREACHABLE` of a remote rank only when hosts that hold a majority are known to have the verdict, or that rank has stopped.
Each process gossips a bitmap of the hosts that have all of its unconfirmed verdicts, or says that it has none. That takes one round trip in a job of up to eight hosts, and up to 0.1 s on 1,000.

If the answer is due first, the cause is `UNCONFIRMED`: either that rank or this process is out of the job. The rank is fenced all the same, and the launcher acts only on the confirmed verdict. Later errors give that verdict's cause. The wait is 0.3 s at most, and for silence
ends 2.66 s into it. On a congested network there is none.

A second fault can keep the verdict itself from coming. After 2.76 s a process gives that same answer about a data peer that has left eight requests unanswered, or about any suspect if its own observers leave it no majority. It tells
nobody else. If it then hears the peer, or has no verdict 2.5 s later, it excludes itself (`early_answers.h`). A process that has just been without a majority for 2 s excludes itself instead. There is no such answer if a link was found to be full within 1.5 s of the silence's start.
