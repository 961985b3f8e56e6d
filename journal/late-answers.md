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
