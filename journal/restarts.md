# How a host restarts its ranks

## The problem

Until `d20d084` a launcher replaced single ranks while the others ran on. Ranks admitted, launchers placed, and each waited for the other. `drains.h` alone had 12 flags and 8 timers,
and several bugs came from a message that was sent once. Now the record says which incarnation is open and where it runs, and a host only has to obey it.

## Looking at the present record

After every pass of its loop the launcher shows each part the present record, and makes its report afresh. No part handles "the closing" or "the opening", so a host that was paused
through three versions does what any other does. The decisions are in `record::Duties`, which has no I/O. The price is a walk over the host's ranks in each pass, which was not measured by itself.

## What a restart costs

64 ranks of `checkpoint_workload every=50 step_us=5000` ran on four cores of a busy machine, over loopback. A lost host is its launcher and ranks, stopped. The times are seconds from the fault
to the last host's event in the event log, and each range is of five runs. The old design's figures are its published ones, and were not measured again beside these.

| Fault | Next incarnation open | Endpoints gathered | `halyard_init` returns | Stepping | At `d20d084` |
|---|---|---|---|---|---|
| A rank is killed, 1 host | 0.03-0.07 | 0.10-0.17 | 0.17-0.24 | 0.23-0.31 | 0.25 |
| A rank is killed, 16 hosts | 0.09-0.10 | 0.12-0.17 | 0.17-0.22 | 0.23-0.29 | 0.25 |
| A host is lost, and its ranks become guests | 2.74-2.85 | 2.80-2.89 | 3.31-3.41 | 3.39-3.49 | 14 |
| A host is lost, and there is a spare | 2.73-2.77 | 2.77-2.82 | 3.30-3.37 | 3.39-3.47 | 3.5-3.6 |
| The same, and it led the keepers | 2.73-2.82 | 2.77-2.86 | 3.26-3.87 | 3.36, 3.37, 3.42, **3.93, 3.95** | |

Starting the processes hides inside the wait for the lost host's lease. In the two slow runs only that wait was longer. Their cause is not established.
The program has no set-up; a real one repeats its own at every rank.

## Whom to blame

One death makes every rank fail, and a survivor's exit can be reaped first. So an end that follows news of a failure is only a consequence. If it blames a rank that has exited, it is held back
for 2.5 s, in which that rank's launcher gives the real status. Only a rank that deserts with status 0 on another host pays that wait. Without it, a wrapper that is a few milliseconds late would lose its status.

MPICH aborts the job when it loses a peer, and can do so before any verdict. Under `--restarts` its abort is therefore believed only after 0.5 s.

## Several jobs in one script

| | |
|---|---|
| Refuse every second job under `--restarts` | `prepare && solve` has always worked, and needs nothing but the script's top. |
| **Refuse it in one process, and allow a script** | Chosen. |

That first gave a wrong answer. The store outlives processes, so in `wave && wave` the second restored the first's checkpoint, even without `--restarts`. A job's number in its incarnation now
keeps them apart. That number cannot be trusted when the script may run again and skip a job, so then a repeated identity ends the job, in the first run.

## Rank 0's input

The old launcher replayed a live file, and used inotify to guess whether it had been read before a change. A copy made at the launch needs no guess. Giving it to every host would cost its size
a thousand times, so some keepers fetch it, and whichever host is to start rank 0 asks them. A pipe that has been read and has not ended cannot be given again. Its host then objects to moves,
since any restart would now end the job.

## Which rank an error names

Survivors leave within milliseconds, so a call on one of them can name it and not the rank that failed first. We tried naming the first failure in every error. The audit
rightly objected, since a failed get or quiet must say whose data may be missing, and we undid that. A program that wants the first failure asks the world group, as the benchmark does.
