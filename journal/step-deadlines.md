# Deadlines for a step, and for the time outside loops

## The problem

The failure detector sees processes and links, and not what a program waits for. Each hang inside MPI had got a watcher of its own: for stalled sockets, for rejected calls, for resets. More were known, at a cut that only RDMA crosses
and at two forms of Python's exit, and a job that met one stood for ever. Only the user knows how long is too long, so the user says it.

## Who watches

| Option | |
|---|---|
| A thread in each rank | It cannot see a hang before `halyard_init` or after `halyard_finalize`, which is where `MPI_Init` and `MPI_Finalize` are. |
| A report to the launcher at each step | A system call for each step, or a clock reading to limit them, and then the last step is not exact. |
| **The launcher reads the status pages** | The step's number was there already, so the step call has gained no instruction. Two more counters change only at a loop's ends, and at saves and restores. It looks ten times in a deadline, and at least once a second. |

## Whose time

We first meant to time each rank. But any rank may rightly wait for any other: a coordinator outside every loop, a group that has finished, or a neighbour of a rank that waits for its save.
And a rank in a save may be waiting for the very one that hangs. So the rule is for the whole world: **no rank has got further, and no work of the library's is under way.** Each launcher reports only that it is past a deadline, so a healthy job adds nothing to the record's traffic.

A save counts as the library's work only once every member has voted, since until then it waits for their programs. A job that hangs has at most one such save left, so the excuse ends.

By that rule alone, a group which stepped for ever hid another that hung. So each rank's page also names the group of its innermost loop, and launchers report those ranks that are past the step's deadline, by group.
A group has hung if all its members are, and one of them is outside the library, or they wait only for each other. A loop around a subgroup's is safe, since the subgroup's ranks do not count for it.

That leaves three cases. A group that waits inside MPI for another, for longer than the deadline, is restarted: the user has said that no step takes so long. A group that hangs outside any loop is still hidden, since it looks like a coordinator.
And without `--restarts` the other groups finish first, as they are promised to.

## A wrong guess

Hosts whose ranks had finished were first left out. In the test of a rank that waits in `halyard_finalize` for 8 s while another host steps, the job then failed at its very end: the stepping host finished, and the other's report was still a tenth of a deadline old.
Now a host that has finished is timed like any other, and a report is withdrawn as soon as a rank gets further.

## What follows

The incarnation is closed as for a verdict on the likeliest culprit: the rank with the lowest step among those that are not waiting in the library. The restart counts, so a program that always hangs at one place comes to an end, with status 124.

The tests are `checkpoint.Hangs` and `checkpoint.NoHangs`.
