# Breaking the launcher and the store

## The problem

The record and the store each have a simulator, but neither runs the launcher's glue, real signals or real files. A tester who wrote none of that code built two campaigns of real jobs, which
[docs/testing.md](../tests/README.md#campaigns-against-the-launcher-and-the-store) describes. Every word of the program's state follows from its input, rank and step, so it checks each restore itself.
Ranks and campaign write to one pipe, which orders their events with no clock.

## The runs

All were on six cores, with 18 to 56 lanes, and mostly beside each other. A short job costs 0.26 s of CPU, and an event of a life 0.35 s.

| Campaign | First seed | Seeds | Events | Flagged |
|---|--:|--:|--:|---|
| Short jobs | 100000 | 2,000 | | 5 of find 1, and 2 mistakes of the judge |
| Life | 200000 | 90 | | At least 12 silent restarts from step 0, of which we traced 8, all to find 2; 1 of find 3; 1 mistake of the judge |
| Life | 201000 | 90 | | 1 of find 4 |
| Short jobs | 110000 | 3,000 | | none |
| Life | 202000 | 120 | 1,545 | 1 of find 4, after its first fix |
| Short jobs | 120000 | 2,000 | | none |
| **Short jobs, with all fixes** | 300000 | 10,800 | | **none** |
| **Life, with all fixes** | 400000 | 170 | 2,234 | **none** |
| Short jobs, on later code | 500000 | 3,000 | | none |
| Life, on later code | 600000 | 80 | 1,052 | none |

In the two in bold, a fault struck 10,277 of the 10,800 jobs, and 1,874 of them twice; the others ended first. There were 2,500 drains, 2,433 cuts, 2,427 notices and shutdowns, 2,412 pauses and 2,379 kills.

| How they ended | Jobs |
|---|--:|
| With results, and status 0 at every launcher that could know; 7,471 had to | 8,982 |
| With no results, and no status 0 but a drained host's | 1,747 |
| With results and a failing status: a kill or a notice came between the last line and the ending | 70 |
| The same, after a rank was paused for over 2 s in its finalize, with no `--restarts` | 1 |

So status 0 always meant results, but results do not always mean status 0.

The lives had 542 kills, notices and shutdowns of the whole job, 459 resumptions (21 with too few disks), 358 spares (75 with foreign disks, 56 old and 28 empty), 256 notices and shutdowns of some hosts, 152 drains,
150 unreadable disks, 143 full ones, and 174 losses of ranks or hosts. 6,652 restores were checked. 69 jobs failed with more lost or unreadable than was promised, and each resumed with nothing lost once its disks were back.
None went back to an earlier step, so only other tests show that warning.

## The finds

| | What an operator saw | Cause | Fix, and its test |
|---|---|---|---|
| 1 | A launcher died of `SIGTERM`, though its job had succeeded. | It put the signals' handlers back before it exited. | `halyard run` blocks them outside its launch. `halyard check` and `bench` still have work to do then, and do not. `launch.CloseSignals` |
| 2 | **A job began again at step 0** when it could read none of its files. It only said that each file could not be read. | Such a file left no trace in the store's report, so the leader heard "nothing was saved". The simulated disk fails the reads of contents, but never of labels. | A file's name gives its object and step. The job now fails with that step, or takes an older one with a warning. `archive.local.UnreadableFiles` |
| 3 | `halyard drain` never returned, long after a full disk had been freed. | It waited for every object to be on disk, and only a new save did that. By our reading, the object here was another job's, from a foreign disk. A finished loop does the same, as the test shows. | The stores spread it again while a drain waits. `Resumption.ADrainNeedsNoNewSaveOnceAFullDiskHasRoom` |
| 4 | After a notice to every machine, the launchers exited with 1 and "lost host 0". | A spare had been given ranks, and exited before it heard that it was a member. | When all members have notice, that is the ending. The first fix looked for a notice only among the hosts with ranks, and the spare could have them all. `record.shutdown` |

## Where the judges were wrong

- After a cut in two, the judge expected the job to end on the larger side. With spares, the majority of the keepers can be on either.
- It demanded status 0 whenever every rank had exited with 0. But a rank that is paused past 2 s before it has finalized has failed, and a closed incarnation cannot be done. Ignoring that pause would hang a job whose rank never wakes.
- It charged an unreadable disk against the `hosts_lost` of before a notice. When six of seven hosts left, the last had that disk, and the job rightly failed with the step's name.

Eight planted faults show that they catch a wrong result, a foreign state, a false success or failure, a hang, a leftover process, a lost step, and going back in silence.

## Not covered

Disks are tmpfs, so no write is lost at a crash; the store's simulator does that. A lane's machines share one host name. No job has tasks or calls `halyard_rejoin`. A life's events mostly follow each other,
and overlap only with a disk's trouble or the end of the whole job. A store that cannot read its disk still reports each later save as on disk.

## What each campaign demands

| Campaign | Each seed | What must hold |
|---|---|---|
| `short_jobs.py` | A job on one to eight hosts gets one or two kills, pauses, cuts, notices or drains, between its launch and its exit. | Nothing hangs or is left behind, the results are right, and the launchers' statuses agree with them. |
| `operators_life.py` | One computation meets a dozen drains, notices, shutdowns, losses, spares with old or foreign disks, full disks, read errors, kills and resumptions. | No saved step is lost within what was reported, no foreign state is restored, and no job goes back in silence. |
