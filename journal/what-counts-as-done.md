# When has a rank or a task succeeded?

**The problem.** Models that tested 37323776 as its users would got a status of 0, or a task recorded as done, for unfinished work in 13 ways. Most took no fault: [the bugs](bugs/what-counts-as-done.md).
Three places decided on success. `FaultFinder::on_exit` looked at a rank's status, `WorldPart::advance` at the output, and the planner took an abort with 0 for the ending without asking either. None had a direct test.

**The choice.** `Tally`, in tools/launcher/world, is told of each exit, notice and closing, and is the only thing that says "done". It does no I/O.
`launch.Tally` plays all 1,957 histories of two exits, two stages of a notice and two kinds of closing, for each of 441 pairs of endings and nine states of the checks, against a model that sees the whole history at once. It takes 0.1 s.
The model's table of endings is model-labelled. It shows that the order of events changes no verdict, and that none is left open. Whether the facts are gathered rightly is for `done_test.py` and the scripts.

## What a rank leaves behind

`./solve > >(xz >out.xz)` needs `xz` to finish, and `vmstat 1 & ./solve` needs `vmstat` to be killed. Both shells exit with 0 and leave a process.

| Option | The compressor | The monitor |
|---|---|---|
| Kill the group at once, as before | cut short, with 0 | ends |
| Wait for the end of the rank's own output, as `mpirun` does | whole, if it has inherited that | hangs |
| Wait a fixed time | cut short if it is slow | each task costs that time |
| **Wait while any works; then kill those that read no pipe; then wait for those that do** | whole | costs 0.1 s |

The others are killed before the filters are awaited, since a monitor that has inherited the pipe keeps its filter from ever seeing the end. A rank that leaves nothing costs one `kill(-group, 0)`: its socket has been closed, and its group is empty.

A server may have a pipe as its input too, and ignore its end. Nothing tells it from a filter that sleeps before it writes. So one that has read all its input, and has then been idle for `HALYARD_GRACE`, is killed with a note and fails nothing.
One with unread input, or that is still working after `HALYARD_STARTUP_TIMEOUT` more, fails the rank. **What stays a guess:** `(sleep 3; mv a b) &` looks like a monitor, and so does `cp big elsewhere &` after `HALYARD_GRACE`. They are killed as before, but the launcher now names the first such process. To fail those ranks would fail every script that leaves a server.

A wrong guess: a closing at first killed all that a waiting rank had started, its daemons too. `launch.SameInput` has a daemon that must outlive its rank, and hung.

## An abort with 0

The caller's host could have held the abort back until its script had ended. But the other ranks would meanwhile take the caller's exit for a failure, and restart the job.
So the record *closes* the incarnation for it, as for a failure, and ends it only once every host has sent a *settlement*: its ranks have gone, the scripts that count have ended with 0, and its output is written.
A script counts if its program called the abort or exited with 0, since any PE may be the one that stores the result. It costs one more entry of the record. A host that is lost in between now fails the job, where it used to succeed.

A caller that has MPI open may wait in `MPI_Finalize` for the ranks that were killed, as mpi4py does at every exit. It is killed after its grace, and has not failed.
A caller of `MPI_Abort` never exits by itself. The launcher finds it by its MPI library, kills it alone, and lets its script's status decide. That fails a script which only passes the 137 on, but nothing tells that one from `./solve && store`.

## An exit inside a loop

Telling `Tally` of the launcher's `SIGTERM` at once would have mended the script. But Slurm may signal the rank first, and a user may signal only the rank. So the library reports where each loop begins and ends, two packets for a loop, and an exit with a loop open and no finalize is a failure.
A handler that leaves the loop properly and finalizes looks just like a run that has converged. Only a notice that the launcher has heard, with a loop still open, tells them apart.

## A done task's inputs

| Where the digests of a task's own inputs could go | Cost for 100,000 tasks, at about 100 bytes each |
|---|---|
| The record | 10 MB in every launcher's copy, and in each snapshot of it |
| The list of done tasks | 10 MB written by each host after each task |
| **A file for each task, on the hosts that ran it** | one more synced write for each task |

The record and the list carry only sets of task numbers, which are a few ranges: those in doubt, and those that have such files. So any one disk gives status 65, and can say which tasks nobody has checked. A later job reads an input again only if its names, sizes, inodes or times differ.
A changed one refuses the job. Redoing the task unasked would overwrite a result that the user may want. One that has gone gets a note, since a staged copy is meant to go.

The survey's own `--input` is listed again as each task ends, on a thread, and is read only if that listing has changed. Other contents end the job. The same contents with a new date restart the tasks that ran meanwhile, since they may have met something else.

## A filter in the wrapper

A save cannot flush another process's buffer, and byte counts cannot tell a `grep` that holds lines from one that has dropped them. So a filter is trusted only by what it is: `tee`, `cat`, a shell, or one of a few known programs with an option or `stdbuf` for whole lines. A save waits until those are idle.
Any other that has been given output since `halyard_init` puts the standard output in doubt, as `popen` does. Doubting every pipe was simpler, and would have failed each resumed `./solve | tee log`.

## Two surveys at one rendezvous

Letting the second survey's launchers join, but giving them no tasks, would still have mixed the two lists of done tasks. So the hubs compare working directories. The second survey waits as for any other job at that port, and then runs.
