# What does a host that leaves hand on?

*Everything in its `--checkpoint-dir`. The job's own checkpoints are spread anew, and every other file goes as it is to one host that stays.* The code is `store/handover.cc`.

## The problem

An operator switches a drained machine off. Only the ranks can say whose work a checkpoint is, and the host cannot wait for them: the next program of a script may start in an hour. So the planner guessed,
by five clauses on programs, words and runs. Testers [found a lost checkpoint or a filled disk](bugs/drains-and-other-words.md) beside each clause.

## Options

| Option | |
|---|---|
| Take every object that is found into the catalog, and repair it | The first plan, and a few lines. But the catalog has one checkpoint for each object, only of worlds that this job has, and only if it is whole here. Other branches, another command's work on the same object, a survey's tasks under an ordinary job, and two shards of a six-host checkpoint would all have stayed behind. |
| Fail the drain if there are such files | A cluster's scratch disks nearly always have some. |
| **Send the files as they are** | It needs no choice and no whole checkpoint. The receiving store already had to cope with several disks' receipts, since it can take over folders in a shared directory. |

A receipt keeps its writer's token, so a later job counts the heir's disk for the one that has left. The marks of finished jobs go too, or a finished checkpoint would resume on an edited input. So do the notes of the same work,
and another survey's list of done tasks.

- **The heir** is the host that has taken the leaver's place, so three drains give three disks, and the other job's redundancy is what it was. With no spare two disks become one, and it is less.
- **The job's own work goes first,** since a notice may leave time for only one. One piece of 256 KiB is in flight.
- **An heir with no room drops all that it has taken,** and the next is tried. If none can, a drain fails after `HALYARD_STARTUP_TIMEOUT`. A host with notice warns, and goes.
- **After a loss nothing foreign is copied.** Then no operator relies on a promise, and the time is needed for the job's own shards.

## What is left

- The leaver keeps its files. If it is used again, its vote on another job's checkpoint exists twice, and two branches can arise. Neither removes the other.
- A file whose trailer is damaged is not handed on, since nothing can read it, so nothing is lost with it. One that the disk refuses to read fails the drain.
- A host whose disk has stopped answering may leave, if its search had found no such files. If the search never ended, [the drain fails](bugs/drain-of-an-unsearched-disk.md).
- A heir's launcher has read its marks of finished jobs at its start, so the marks that it is handed count only for later jobs.
