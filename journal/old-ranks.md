# How long a silent host's ranks can run

## The problem

Nothing fences a program's files, so no new rank may take a step while an old one runs. The launchers' lease would settle that, but [watched ranks outlive it](the-record.md#leases-and-the-exception-for-a-full-link), since a full link must fail nobody.
0.3.0 then relied on three guesses, which the host, its guard and the planner each stated in their own way. Models that tested 37323776 broke all three, with a wrong result and status 0. [The bugs' page](bugs/incarnations-overlap.md) has the runs.

| The guess | Why it was wrong |
|---|---|
| A host that has a verdict stops within 1 s | The ranks' times follow the failure timeout, and that second did not |
| A verdict, or a near one, dates the host's last touch with the job | It dates only what one observer knew |
| Ranks that are cut off will miss somebody | Spares have votes and no ranks, so all the ranks can be on the losing side |

## The simulator came first

`tests/overlap` gives each machine the real `Node`, `Duties` and `RunTimes`, and each rank the real `Membership`. It cuts any pair of machines, in either direction, for launchers or heartbeats or both. It pauses machines, stops launchers,
drains hosts and adds spares, and takes any failure timeout from 0.5 to 40 s. Programs finalize, and exit at an error or go on until they are killed. It asks one thing: when a host may let new ranks through, does a running machine still have an old one?

| Seeds with an overlap | 37323776 | Now |
|---|--:|--:|
| `cut`, with a timeout of 40 s | 20 of 20 | 0 |
| `guests`: spares take the votes | 44 of 200 | 0 |
| `flicker`: a host returns for a moment, unheard by one observer | 41 of 400 | 0 |
| `storm`: up to ten faults at random | 0 of 300 | 0 |

Random storms found none of them, so a weather must aim at each rule. `tests/record/plant_bugs.py` plants a bug in each rule. With the new code, 7,000 further seeds of `storm`, 9,000 of `flicker` and 4,500 of `guests` show no overlap.

## The options

The times are from one silent host until the job works again, with the default timeout. Those of the options that were not built are calculated.

| Option | | |
|---|--:|---|
| Scale the second with the timeout | 3.3 s | It cures the first guess alone |
| Count only verdicts that a majority has confirmed | 3.3 s | Unsafe. The host may have been in touch with that majority until just before it heard of the verdict. |
| No shortcut: count from when the survivors' ranks have gone | 5.8 s | Safe only while the lost hosts have no majority of the ranks |
| Kill at the end of the launchers' lease, always | 3.1 s | The simplest, but a full link or a stopped launcher would fail healthy ranks |
| The same, with leases renewed over UDP | 3.1 s | The elections would have to move too, and a starved launcher would still cost its ranks |
| Let the ranks gossip their launchers' leases | 3.3 s | A full link at the leader starves them all |
| **Ask the survivors when they last heard the lost hosts** | 3.2 s | It is a proof, and no slower |

## The rule

`record/old_ranks.h` has it, for the host, its guard and the planner. The planner always waits out the launchers' lease. For watched ranks it chooses one of these as it opens the next incarnation.

**Their own lease.** A rank is out 150% of the timeout after it was last in touch, both ways, with most of the ranks, and its launcher or guard then kills all the host's. Suppose that the lost hosts have no more than half of the votes.
Then each such touch runs through some survivor's rank, which has received a datagram from a lost host no earlier. So each rank notes when it last heard each host, in memory that its launcher reads after its death.
A survivor waits 155% from its latest such time, by its own clock, and then says so. The planner needs that word from every survivor. No time crosses the network, and no verdict matters.

- The rank's own report is no proof, since it may never come. So the detector keeps the end of that lease in the same memory, and [the guard kills by it](bugs/exec-behind-a-cut-is-never-stopped.md).
- A rank with no alert takes its observers for the majority. So this rule is used only if every lost host had an observer on a survivor.
- A rank that has left no log, as with an older library, counts as having heard everybody until it ended, and outlives no lease.
- Ranks that have finalized have no detector, and get 3 s more. None can have finalized unless all have entered `halyard_finalize`, which the log shows too. So only a loss at the very end pays for that.

**Their verdict on a survivor.** Lost hosts that have the ranks' majority keep their lease. Within 150% of a survivor's going they have a verdict on it, or have lost touch with those who do, which ends the lease 155% later.
This step rests on the detector's promise of an answer, and on the simulator. Any one survivor's word is enough. With none, the planner counts from the opening.

**Their host's clock.** That needs a survivor. So ranks outlive the lease without limit only while every majority of the keepers includes one of their hosts. Otherwise they get 7 s, as tasks always have.
The keepers can change behind a starved host's back. But the change that makes the ranks' hosts needless takes the vote of one of them, which goes by its clock from the moment that it *accepts* that entry. The others then miss it.

## What it costs

Medians in the simulator, from the cut until the next incarnation works.

| | 37323776 | Now |
|---|--:|--:|
| One host of five | 3.30 s | 3.23 s |
| Two of twenty | 3.26 s | 3.23 s |
| One of two, with a spare | 5.92 s | 3.26 s, or 8.6 s if it had more ranks than the other |
| One of five, with a timeout of 40 s | 47 s, and wrong | 62 s |
| The only host that has ranks, when spares have the votes | 7.3 s, and wrong | 10.0 s |

If all of several hosts are lost, and spares go on, the wait is 19 s after the opening. A host that is lost while the ranks finalize costs 3 s more.
Where spares have most of the votes, a link that starves the launchers for 10 s now costs the ranks.
Each rank of a job with restarts on several hosts has 8 bytes for each host, and makes one more store for each heartbeat that it receives.

Near verdicts are gone, and with them [the held verdicts](hosts-lost-together.md#a-verdict-that-is-held-is-neither-near-nor-told) that cost fifty lost hosts 1.5 s. That has not been measured on real machines.

## Wrong guesses

- **We first forgot the survivors at the next closing.** A second failure before the release then fell back on the longest wait, and 4 of 400 storms of `record_sim` missed their deadline. A straggler now keeps the first incarnation in which it had a part.
- **We meant to send the ages to the leader.** A report is sent only when it changes, so an age in it grows stale by an unknown time. Letting each survivor do the waiting needs no such sum.
- **The guard gave 3 s to a rank that had only called `exit`,** as to one that had finalized. No survivor's log would show that, so it now gets none.
- **A wrapper can give the ranks a longer timeout than their launcher's,** or none. The keepers' waits would then be too short, so such ranks outlive no lease.
- **A test of a lost leader then missed its 3.4 s,** in one seed. The survivors had answered in time, but the planner looked at the end of the launchers' lease only every 25 ms. It now looks every 2 ms while new ranks wait.

## What is left

A machine that is [paused](bugs/pause-that-stops-the-clock.md) enforces nothing until it wakes.
