# Hosts that are lost together

Near verdicts proved unsafe, and [another rule](old-ranks.md) has replaced the waits of this page.

## The problem

One lost host cost 3.3 s, two cost 7.3 s, and [fifty as much](full-size.md). A silent host's ranks may outlive its lease, so the planner [waits for them to notice](the-record.md#leases-and-the-exception-for-a-full-link): 1 s after a verdict that they are silent, and otherwise 5 s after the closing.
But the first verdict ends the incarnation. The others were due within one heartbeat, 0.2 s, and the processes that would have given them had exited.

## The options

| Option | Stepping after | |
|---|--:|---|
| Count from when the survivors' old ranks have gone | 5.8 s | The 5 s allow them 1.5 s of grace, which they seldom use. It needs no word from any rank. |
| Kill watched ranks at the end of the lease | 3.3 s | A full link would fail healthy ranks. |
| Give the near verdicts along with the first | 3.3 s | It would shorten the pause that a process is promised to survive. |
| Keep the survivors' detectors running until their suspicions are settled | About 3.5 s | It delays every restart's start, which at full size is the critical path. |
| **Report the verdicts that were about to come** | 3.3 to 3.7 s | It changes nothing in the protocol. |

Those figures are calculated. We built the last. We also built the first, for hosts of which no rank has word, and took it out again, since it was unsafe.
A rank that finalizes behind a stopped launcher notices nobody's going, and lives for 3 s more. `launch.StoppedLauncher` showed it writing for 0.3 s beside the next incarnation, in 7 of 7 runs, and in 0 of 6 without that shortcut.
The fault later proved to be [the guard's](#the-shortcut-was-not-the-bug), and the shortcut is now back.

Before an observer passes on a verdict, it tells its launcher of each host that meets every condition for one but the last 0.4 s, and of when that verdict is due. The planner waits until 1 s after that, just as if it had come.
If such a host is heard again meanwhile, it is by ranks that know of the failure. It then hears of that too, and its ranks no longer outlive the lease. No lease is shorter than before.

## What the simulator found

`record_sim together` loses or cuts off two hosts, or fifty of 1,000, within 0.2 s. Its model had let each observer accuse another host, which hid the problem. It now runs each seed with one verdict, and again with many.

- **Our first count of the survivors began too late.** It waited until every straggler that was a member had cleared, and dead hosts stay members until the roll call has dropped them. It now counts from the latest host to clear.
- **The model gave near verdicts at once** when hosts crossed a cut one by one, and one storm in 3,000 then let two incarnations overlap. A real observer hears of the others through each host that comes over, so the model now does too.
- `task-storm` 594 says that a host has a lease on an earlier incarnation. That host had finished its ranks, and had left by a drain, so it was no straggler and had nothing to run. The judge was wrong: such a lease can start nothing, since no host starts an incarnation twice.
  It now passes over the lease of a host that it has itself seen finish and leave, and for that demands that no process is left there, even if the machine is paused.
- The judge let a task yield to any earlier one that waited. It must now be the one that the cause names, and that must have been on a host with a fault, or have yielded itself.

## The shortcut was not the bug

The simulator had no stopped launchers, and its ranks ended within 0.5 s of finalizing. `record_sim stopped` has both, and a model of the guard. To write that model we read the guard, which looked at a rank's reports only once the lease was over,
and counted the rank's 3 s from that look. So the rank lived until 6 s after its launcher stopped. The full wait hid that only because a silent host closes an incarnation after 2.4 s. A killed rank closes it at once.

| Seeds in which two incarnations overlap | The guard counts from its look | From the time in the rank's report |
|---|--:|--:|
| With the shortcut | 30 of 300 | 0 of 600 |
| Without | 6 of 300 | 0 of 600 |

A real job did so in 6 runs of 6, for about 0.3 s, and in 0 of 20 once the report had its time. That is the third test of `launch.StoppedLauncher`.

The shortcut still stayed out, since the real guard took two looks, 0.25 s apart, and the model's was never late. **That lateness was a bug by itself.** Where no rank is watched, the keepers wait for the lease and 20 ms.
A rank that had not joined, behind a stopped launcher, wrote for up to 0.25 s beside the next incarnation, in 6 runs of 6 of `launch.Guard`. By reading, the guard could also sleep 2 s past the deadline of a rank that had just started.

The second look had been there to let a launcher that can run act first, since it blames a lost lease, and would have blamed a rank that it found killed. Now the guard marks those that it kills, so either may win.
It acts 5 ms after the lease, looks every 10 ms from then on, and is woken when a deadline moves closer. That test then passed 20 of 20, ten at a time on four cores. The model's guard is 15 ms late, by the same constants.

So the shortcut is in, with 0.5 s of slack. The trial's limit is 4.2 s again, where it was 5.3. It passed 460 seeds, and 7,100 of `stopped`, `cut`, `storm` and `task-storm` broke no invariant.

## Measured

Eight hosts as namespaces on four cores, of which two lost their power together, stepped again after 3.4 s. That script gave 7.3 s before, and 3.3 s for one host. Fifty were only simulated.

`spares.LostTogether` stops one host of seven, and two more 0.1 s later. It fails in 3 runs of 6 without the near verdicts, and passed 24 of 24 under load. Its first form stopped all three at once, which gave each a verdict even without them, and timed a restore, which waited 60 s for a checkpoint that the three had taken with them.

## A verdict that is held is neither near nor told

On real machines [fifty hosts still waited 1.5 s](last-run-at-size.md#faults). The cause is known, and is not fixed.

A verdict takes its host out of the table of peers at once, in each process that makes or hears it. Near verdicts are read from that table. But the verdict is told to the launcher only when a majority has confirmed it.
If another host's is confirmed first, the programs exit on that one, and those who could have confirmed the second are gone. Its observers tell of it as unconfirmed up to 0.3 s later, if at all, which the launcher does not count. Nor does it count any verdict after the closing.
So no launcher has word of that host, and one such host costs the whole fallback. It is among the **first** to be lost. We had guessed that it was the last, beyond the 0.4 s.

| The leader's record, in seconds from the first loss | | |
|---|--:|---|
| The closing | 2.24 | |
| Eight entries | 2.35 to 2.44 | From `kRollCallAfterVerdict`: hosts that some rank had reported |
| One more, and then the new placement | 2.75, 2.76 | After `kRollCall`: a host that none had |
| The release | 6.82 | `desertion`, 3.5 s after the last survivor's old ranks had gone |

Only the entries' times were recorded, so the last column is inferred, and the host is not known. The likeliest are 9, 388, 391 and 419, which stopped in the first 0.04 s.
Of 396 survivors, 17 logged no verdict before the closing, and had their errors only after 2.5 s, as if a held verdict had blocked their events. Eleven of those observed these four hosts.

**The record's simulator could not show it,** since its model reports every host that has been silent for long enough. No test calls the real `missed_hosts`.
[A patch](trials/held-verdicts.patch) lets `membership_sim losses hosts=448 lost=50 exit=30 spread=150 seeds=8` count the hosts of which no launcher would have word. Its part in `src` lets an observer report its own held verdicts along with the near ones.

| Seeds with such a host, of 8 | As released | With held verdicts reported |
|---|--:|--:|
| Fifty lost within 0.15 s | 1 | 0 |
| Within 0.3 s | 4 | 0 |

Those were nine hosts, all cut in the first 0.16 s. Each had its verdict in the views of 494 to 1,221 of the 1,592 surviving ranks, and not one rank had been told.

**The patch stays out, since we could not prove that it shortens no lease.** A verdict is held because its observer may itself have been cut off, while the host came back. The patch would report just those, and the planner would wait 1 s for ranks that may need 3 s to notice a second cut.
By reading, a near verdict from such an observer has the same weakness, and the patch would widen it. Neither has been seen, and no simulator could show it: one has the real detector, and the other the real planner. Joining them is the next step. Until then the wait costs only time.
