# Many tasks on one pool

## The problem

Once every failure restarts every rank, groups no longer keep shots apart. And a survey of thousands of shots needed a queue that each user made from files.

## A world for each task

A task is one more world in the record, closed and opened by the same rules as a job's only world. The queue is the number of the next task, and two sets of ranges: done and failed.
The entry that ends a task gives its slots to the next. We did not try a separate scheduler: it would need its own agreement on what is done.

| Question | Choice | Why not the other way |
|---|---|---|
| A task that is cut off whole notices nothing. When does it stop? | 7 s after its lease | At the lease's end, a full link would fail it. Never, and two copies would run. So a task that loses all its hosts waits 10 s, but holds no slots meanwhile. |
| When may its next incarnation start? | Only when the old processes have gone | A job waits in `halyard_init`, but a task may be a script that never calls it. |
| Who keeps a host from being overloaded? | The record counts placements, and the launcher counts processes | The record alone would start a task while a failed one still has its grace. |
| A broken host fails tasks faster than the others do them. | It is rested, for twice as long each time | Dropping it for good would let a run of bad inputs empty the pool. |
| Where are done tasks kept? | Every launcher writes the whole set | It is a few ranges, and any one disk is then enough. A quorum of disks would make a resumption wait for machines. |

## A lost task and the later ones

Tasks that have begun always got the next free slots. But a task that loses all its hosts is missed only after 10 s, and in `lost-task-waits-behind-later-ones` the later tasks had by then taken every slot, and waited for its result. None ever ended.

| Option | |
|---|---|
| Begin no task while a host is silent | It idles the whole pool for 10 s at each loss, and the later tasks may have begun before the loss. |
| Take a later task's slots at once | In a survey of independent shots, which is the usual case, it throws away work for nothing: a slot comes free soon anyway. |
| **Take them once no task has ended for 10 s, and for as long as the later task had already run** | A task that has run for an hour gets another hour, so the wait and the work that is lost are of one size. One that keeps checkpoints saves first, as for a drain. |

The latest task yields first, and only to an earlier one, so the earliest always gets on. In the simulator, whose tasks are independent and last up to 22 s, a task yielded in 6 of 600 runs with up to 16 faults each.
Its rule that a task on healthy hosts goes on now has that one exception, and demands an earlier task that waits. `LostTask` in `record_rules` has the times.

## Bugs on the way

- **Done tasks ran again.** A launcher's first report was empty, which read as "my disk holds nothing", so the first tasks were placed before the disk's list came. The test of a second job found it.
- **A done task's checkpoint files went before the list was synced.** Had the pool died between the two, the task would have run again and found its checkpoint damaged. We found that by reading.
  Each host now removes them only after its own list has the task.

## The record's traffic

`record_sim survey R MINUTES` has 1,000 hosts, 4,096 slots and a queue of 100,000 tasks of R ranks. A third argument makes them save; those of this table do not.

**A wrong first measurement.** With tasks of exactly a minute, all ended together, and 256 tasks took 18 versions. They now last from 30 s to 90 s, and 256 take 248.

| Mbit/s at the leader, with the mesh's framing | Out | In |
|---|--:|--:|
| R = 4, 19 tasks a second, each change as soon as it can be | 1.30 | 1.09 |
| The same, with entries 0.1 s apart (chosen) | 1.17 | 1.02 |

So small tasks on so many hosts miss 1 Mbit/s. Each entry goes to each keeper twice, as a proposal and as news, and a third time if its vote is late. That is what to cut next.

We also built a variant of the couriers, in which a host called only twice a second, and took anything new straight to the leader. With R = 64 it gave 0.33 out and 0.52 in.
It was dropped, since the couriers serve every large job, and one mechanism is enough.

**With saves.** Tasks of 64 ranks that save every 10 s took 1.26 Mbit/s out and 1.57 in, and 754 versions a minute. Their saves now share entries 0.1 s apart, which gave 1.12, 1.53 and 554,
and adds up to 0.1 s to a save. So they miss 1 Mbit/s. Each host sends its whole report twice for a save, and that is what to cut next. A run with R = 4 did not end in the time that we had.

The whole queue was never simulated. With R = 64 it is 26 hours, and the first hour, of 3,787 tasks, took 21 minutes of a core. The record's size does not depend on the queue's length.

## What the tests showed

[The manual](#what-it-costs) has the runs on 64 hosts. With a fault every 3 s, that pool still did 90% of the possible work.

In the simulator, 1,300 storms with tasks broke no invariant, though 164 of them lost their majority, and so showed only safety. In 320 more runs all the faults fell on a minority,
and no task of the other hosts restarted. `plant_bugs.py` has four bugs of tasks, and each is caught within 12 seeds.

`tests/tasks/migration.py` runs `halyard-rtm` on such a pool. On 8 hosts, 40 shots went through 20 faults of the five kinds, with each result's rename delayed by 5 s, so that faults would meet
tasks that were writing. The image was the calm run's to the bit, and no checkpoint was lost.
So it was with 24 shots of three ranks, 23 kills, pauses and cuts, and two deaths of the whole pool.

## Further rules

If R is a multiple of a host's slots, or divides them, no task is spread further than it must be.
The host of a task's rank 0 writes at once that it is done. The others write the same within 1 s, or 10 s on 1,000 hosts.

## What it costs

These runs of [tests/tasks/campaign.py](../tests/tasks/campaign.py) had 64 hosts of two slots, as network namespaces on four cores of one machine. Each was made once.
The tasks sleep in each step, and their state is 8 bytes, so a real shot adds the time to read its model and its checkpoint.

| Run | Options | Result |
|---|---|---|
| 2,000 tasks of 4 s, with a kill, power loss, pause, cut or notice every 3 s | none | Each was done once. All 81 restarts were of tasks on a machine that was hit. |
| Tasks of a minute that save every 10 s. A host is lost each minute, and replaced after 30 s. | `--tasks 192 --ranks 4 --steps 600 --every 100 --gap 60 --kinds power --outage 30 30` | 98.8% of the work that the living machines could do |
| No faults | `--tasks 320 --ranks 4 --steps 20 --gap 1000` | The next task starts 0.06 s after the last one's end, and 0.12 s at most |

The launchers' own traffic was counted in a simulation of 1,000 hosts with 4,096 slots, and a queue of 100,000 tasks of about a minute. Only those of the last row save checkpoints.

| Mbit/s at the busiest host | Command | Out | In | With packet headers |
|---|---|--:|--:|---|
| 64 ranks a task, for the first hour | `record_sim survey 64 60` | 0.39 | 0.77 | 0.62 and 0.97 |
| 4 ranks a task, for a minute | `record_sim survey 4 1` | 1.17 | 1.02 | 1.76 and 1.41 |
| 64 ranks a task, saving every 10 s, for a minute | `record_sim survey 64 1 10` | 1.12 | 1.53 | 1.67 and 1.91 |
