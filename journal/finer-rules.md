# The policies' finer points

These rules were in the manual until version 0.3.0. They still held then, but they describe how a policy is tuned, or a case in which the message already names the cure, so a user need not learn them.
They are kept for whoever changes those policies, or judges a run against them. [The shape of the manual](the-manual.md) says how they were chosen.

## Saves

With `interval_steps`, the object saves at each multiple of that step. Otherwise it first saves after half a second, or later in a short loop, and then balances a checkpoint's measured cost
against the time between failures. Such a save, and one for a drain, waits for a multiple of twelve steps if they are short, since up to four time levels are then back in their first roles.
If the checkpoint goes to other hosts and to no disk, a grid's fields of floats or doubles, and arrays that are marked as one, are compressed exactly while the program pauses.
That takes about 0.7 s for each GB, and sends a third fewer bytes for a wavefield. Where the network is what costs, it takes twice as long, and sends under half. To leave out ghost cells that the next exchange fills anyway, add a second grid whose fields have strides and no ghost cells.
If the state has symmetric memory, the members also wait for each other at a save. If one needs another's next step first, that save is skipped with a warning.
From the third such try in a row, the save fails with `HALYARD_TIMED_OUT`, which the next call that saves returns. But a member that may be merely slow is first given `HALYARD_STARTUP_TIMEOUT`.

A short loop first saves after about 1.5 s for a small state, and after 35 s for 100 MiB a rank. Until then it takes no memory for copies.

With `directory_interval_steps`, the directory gets the first checkpoint, the first from each multiple of that step on, and those of `halyard_checkpoint_save`, of a drain and of a notice. Under another launcher it gets them all.
No other save begins while it is written. A job waits for lost hosts no longer than it would take to repeat the steps since the directory's checkpoint.

## Commands, inputs and branches

- Python that is given with `-c` or on standard input is known by its code. A link of another name is another program.
- If the members run different programs or arguments, each member's count. In a job's own restart, a rank's program may have another name only if the rank has moved to another host.
- Two objects may have the same `name` and `description` only if they have other members, or are made at different steps of a loop around them.
- The empty files `finished-*` say which jobs ended with 0 or 65. Under another launcher that is the status of the first member's process.
- The ranks share the reading of the inputs. A file on NFS, SMB, Lustre, GPFS, BeeGFS, PanFS or Ceph is read once by the whole job, and any other once by each host. Every rank lists a declared folder.
- A restart stays on its job's branch. If another branch has filled a disk, the job's older checkpoint makes way for each save.
- On local disks, the files of a destroyed inner loop go once the loop around it has been saved further on. A job on one machine reads each file back, since it has no shards.
- Among several jobs' checkpoints on local disks, a job prefers the same command's, and then the furthest that can be restored.
- `halyard checkpoint remove` works on a full disk, if an empty file can be made there.
- A restart that takes a step from memory writes it to the shared directory again, if that should have had it. The test file of a directory on a local kind of file system has 10 s.
- With the same ranks on other hosts, unmarked entries resume too, if each grid and each `halyard_grid_propose` before the restore has dealt the blocks as the old hosts would.

## Shards

| When | What happens |
|---|---|
| A job of 128 hosts or more has `--restarts` and no `--checkpoint-dir` | The few hosts that have no processor time to spare hold no shards. Their neighbours take them. |
| A host goes | Its shards are rebuilt ahead of new saves, as the event log shows. With a free spare that begins after about 0.75 s of silence, unless the checkpoint could lose twice as many hosts, or the job is a pool. |
| A save or a restore is slow | It may take any time while its data moves. Only time without progress counts against that timeout. Between two hosts, each has at most twice `HALYARD_CHECKPOINT_WINDOW` in flight. |
| A host's disk or link passes no data for half of that timeout | Its shards go to the other hosts, if those are a majority, and it is tried again later. Ranks that wait for it in a save or a restore restart elsewhere. If they cannot, the job ends and says why. |

## Rehearsals

It exits with 0 only if the checkpoints' arrays have the same bits at every step, and the program still gives the lines and the files that the first two runs share. The loop's end reads the arrays again. From a loop's last step on, a restart must print nothing new but times.
It leaves your checkpoint directories alone, but the program's own files are written in every run. It compares those among the working directory's nearest 100,000 entries, with linked folders last. It names those that it could not compare, such as one with a date in it, so print a checksum of any such result.

## Restarts

Once the job has saved, restarts for lost hosts come on top of K, up to one in a row for each rank. In any job, so does one for a host that is lost while a restart's ranks wait for it in `halyard_init`.
A program that saves but never resumes, as when its checkpoints get new names at each start, is restarted at most K + 2 times for its own errors, and K + 20 times for any cause but a lost host, such as a `SIGKILL`.
Before `halyard_init` and after `halyard_finalize`, only the launchers watch each other. They notice a lost host within 3 s if the job has `--restarts` or a rank is in `halyard_init`, and otherwise after 20 s.

A rank that stays stopped after it has finalized restarts the job, after `HALYARD_STARTUP_TIMEOUT` unless it uses MPI.

`HALYARD_STEP_TIMEOUT` applies while any rank is in a checkpoint loop. Under `--restarts` it also holds for each group that has a loop of its own, however the others get on, unless its members all wait in the library for ranks outside it.
Time in `halyard_init`, a save, a restore or a move does not count, nor does a wait for the reader of the output. For a task that has no loop, `HALYARD_OUTSIDE_TIMEOUT` is a time limit.

## Hosts, spares and guests

`--allow-missing` waits at least 10 s, and is implied on loopback. It has no effect under `--mixed`, or if an earlier job with this command and secret may still be running. A host that comes later joins as a spare.
Under `--hostfile`, a spare replaces a machine that cannot be called, and the job ends after `HALYARD_REJOIN_TIMEOUT` if the command's own machine falls silent. A spare that finds no job exits with 1.

A host that is not lost still gives up its ranks if two starts in a row fail or hang there before they have saved, or if it stays cut off from one other host. It then becomes a *spare of last resort*, which is used only when no other is free.
With no spare free, one of the job's first hosts gets five such starts, or all but the job's last. A killed rank that is stuck in the kernel, as on a hung mount, is left behind after a quarter of `HALYARD_STARTUP_TIMEOUT`.
It never runs again, but the call that it is in may still take effect. While it holds a port of `HALYARD_PORTS` that is needed, its host gets no ranks.

If you start all the first hosts again with `--host-index` while the job may be running on spares, a note in `/var/tmp/halyard-UID` makes them
wait for up to `HALYARD_REJOIN_TIMEOUT` to hear from those. A refused call does not shorten that, since a firewall may have refused it. They start at once if you also start launchers on the machines where the job ended, or use a new secret.

Each guest goes to the host that has the fewest ranks, if that has the memory, ports and descriptors for it. `--bind` does not bind guests.
When a spare comes, a program with no checkpoint loop is restarted for it only in its first minute, and otherwise keeps its guests until it next restarts.
Two hosts start their ranks once a spare that was waiting has its vote, or after 5 s. A host that is leaving hands its vote to a spare. If there is none, a drained host votes until it has handed over everything else.

They move its ranks if that should add a fifth to the job's pace, once the slowness has lasted for about 20 s and has cost as much as three restarts. The host becomes a spare of last resort.
They then print what the move gained, and after one that was in vain they move a host only for a far larger gain. `HALYARD_MOVE_SLOW_HOSTS=off` switches all this off.
Only hosts whose ranks all use the checkpoint loop are moved, and only once they have saved. A host that merely has more work stays, and so does a slow one if there is no spare: `--balance` helps with both. Slow memory, a slow disk, a slow link and one slow core among many are not noticed, so drain such a host yourself.

Two sets of hosts that pause for 1.5 s in turn make one silence if the second begins within 0.25 s of the first's end, or 0.8 s if whole machines freeze. A relay stands the job for about a quarter of a second, and the ranks go back to the direct route when it works again.

## Groups that go on

Each such rank has `HALYARD_GRACE`, which begins again whenever one of these succeeds: a wait, a test, an exchange, a collective call, a checkpoint's call for a new step, or a transfer if the rank has made a smaller group.
Set it above the longest time between two such calls, counting the time spent waiting in one. Only a rank that waits for its group in `halyard_finalize` needs no grace, if there is a failure timeout.
All a rank's calls fail if it seems to be polling for the lost rank. That is so if for five graces it has made only transfers and tests that find nothing new, or has repeated in vain a test or timed wait that names no group and no other rank.
An abort after the failure leaves these groups one grace. At a `SIGTERM` they all save, and then only that host's ranks end.

## Output, input and signals

A save does not wait for what was printed before `halyard_init`, which every start prints again, except under `--hostfile`.
Lines of up to 4 MiB are kept whole. At a save, a line that has no end yet is written as far as it goes. It is split if another rank's line cannot wait 1 s for its end, or is unfinished too.
Three or more hosts that lie far apart keep a copy. Rank 0 starts once they have it, and a host that leaves hands its copy over first.

A disk of up to 1 GiB can be read again as rank 0's input, and no other device can. Under `--hostfile` a larger file is a pipe. A restart that lacks a file fails at once, and one that lacks a pipe when rank 0 reads.

They also go to the rank's process group, so a wrapper there that passes them on, as `timeout` does unless a script has started it, makes the program see them twice. `SIGUSR1` and `SIGUSR2` spare a wrapper that has no handler for them, and a bash script that traps `EXIT`.
If a script's program is killed after it has loaded the library, and before `halyard_init`, the rank fails when its next program tries to join.

## Resizing and balancing

| What is uneven | The job moves |
|---|---|
| The cells, steadily since the start | After 9 s, for a gain of 5% that stands out from the machines' noise and pays for the restart within two minutes. A few smaller moves may follow. |
| Anything else, such as a slow machine | For a gain of 10%, once that has lasted for 45 s and has cost three restarts. Where spells as strong have passed before, it waits for up to five minutes. |
| Some of 32 or more hosts, often but briefly | After 90 s, if blocks that suit the first half of that time would have added 15% in the second |

If the program exits with an error or aborts before the new shape has saved, the job goes back to the old one and uses no restart. So it does after three kills or hangs, as when larger blocks do not fit in memory.
The range does not try that number of hosts again.
Giving up hosts lowers `--max-hosts`, and below `--min-hosts` there are guests. A free spare replaces a slow host before `--balance` acts. With one rank on each host, `--balance` takes slow memory for dear cells.

## Tasks

Tasks start in the order of their numbers, each on as few hosts as the free slots allow. The first launcher counts them every 10 s.

| What happens | What follows |
|---|---|
| Two of a task's hosts are cut from each other, and no relay helps | It restarts. It and later tasks are placed on both again only if no other slots are free. |
| A task that restarts finds no free slots | It gets the next ones. If no task ends for 10 s, it takes those of the latest tasks, which may be waiting for its result. They save first, and use up no restart. A task that has run for longer first gets as long again to end. |
| A task keeps failing | It is tried on hosts where it has not failed yet. |
| Three tasks in a row fail on one host | That host is given tasks more and more slowly, until one succeeds there. |

A survey's command is known by its first word, and by each executable, Python script or shell script among its arguments. A `description` does not count. A task that aborts with 0 is done.
A drain waits until a disk that stays has noted all the done tasks. A task of `halyard-rtm` is refused if the same command has left shots that could never be stacked with its own.

## MPI

| When | What happens |
|---|---|
| A rank calls `MPI_Abort` | The job ends, with that status. MPI also aborts when it loses a peer, so with `--restarts` the caller stands still while the launcher waits 4 s for news of a failure. That wait is 0.5 s on one host, and for MPICH where `ptrace` is forbidden. |
| On several hosts, MPICH aborts with its own error of class `MPI_ERR_OTHER` or `MPIX_ERR_PROC_FAILED` | The job restarts, since that is how MPICH reports a connection that was reset. |
| Just two hosts are cut from each other | The job restarts once MPI's TCP traffic has stood still for about 5 s. A firewall that rejects calls between two launchers for that long can do the same. The ranks of one end move to a spare, or after a second restart to the other hosts. Relays carry nothing of MPI's, so a job with `--restarts` that has started MPI uses none. |
| One of Open MPI's TCP connections is reset | That counts as a cut, unless it comes in the connection's first second and takes none of the program's messages. |

When a rank calls Open MPI's `MPI_Init`, its launcher starts `halyard-pmix`, whose death or silence counts as a rank's. The launcher makes Open MPI prefer System V shared memory, of which a killed rank leaves nothing behind.

## Compression

A trial of `HALYARD_COMPRESS=auto` spends 8 to 28 steps on the slower way. Each edge keeps up to twelve past strips of each field in each direction.
A compressed strip carries a checksum, and one that fails is read again uncompressed, which the counter `strips_refetched` shows.

## Python

An exit with an error outside `checkpoint.run` first gives the others 2 s to finalize. An exception in a thread that has made a collective call, an exchange or a checkpoint's call fails the rank at once, and one in another thread as the rank ends.
Ctrl-C gives a blocked collective call half a second, and a handler of the program's own runs only when a call has returned. A member in Fortran has its type of number and its size compared, unless the array is of `uint8`, and one in C its size.

## OpenSHMEM

| Topic | In Halyard |
|---|---|
| `fork` | The child gets its own static variables, shares the heap, and can make no OpenSHMEM calls. If `ulimit -v` leaves no room for that copy, the child says so and exits with 1. Set `HALYARD_SHARE_VARIABLES=off` if you fork by other means or on a static stack, or apply `mmap` or `madvise` to static variables. |
| Active sets | `pSync` and `pWrk` are never touched. The first call on a set with a given `pSync` makes a group. Once a set has 512, those that are not in use are dropped. |
| `shmem_finalize` | Frees the heap, teams and contexts. The process stays in the job, so that it can initialize again, and when it exits it waits for the others. Meanwhile it may `exec`, and only its exit status counts. What it becomes cannot join a job, so run a second parallel program from a script: `./a && ./b`. |
| `shmem_global_exit` | Every PE flushes its C streams. Only those whose calls it fails run their exit handlers. |
| Profiling | Each call has its `pshmem` name, and none is built on another's public name. The type-generic names are macros over the typed ones. |
| C++ | The type-generic names are overloads, but for the deprecated atomics. |

## The examples' SEG-Y

| | SEG-Y model | Raw 32-bit floats |
|---|---|---|
| Layout | Crossline numbers rise along x, and inline numbers along y, with CDP numbers for a kind that is blank. `--section` takes the traces as one line. | `--size` and `--raw-order` |
| Horizontal spacing | From the CDP, source or group coordinates | `--spacing` |
| Depth spacing | From the sample interval, in whole units up to 100 or in thousandths from 1,000 | As along x |
| Speeds | ft/s if the binary header says feet, and otherwise m/s or km/s by their size | m/s or km/s by their size |

A file says that it is in depth by the trace code 25 or 130, or by words such as `DOMAIN: DEPTH` in its textual header.

| For `halyard-rtm` | Where it is read from |
|---|---|
| A shot | The traces with one field record (byte 9) and one source position, in any order |
| Live traces | Those whose code (byte 29) is 0, 1 or 11. The rest are skipped. |
| Positions | Bytes 73 to 88, with their scalar, in metres or feet. Each moves to the nearest cell, and one outside the model is refused. |
| The model's place on the map | Its own coordinates, at any angle, or else 0,0 for its first column. `--origin X,Y` puts that column elsewhere, with the axes along the map's. |
| Depths | The source's depth (byte 49) less its surface elevation (45), and minus the receiver's elevation (41). The model's top is at elevation 0. |
| Time | The sample interval, and the delay (byte 109). Time zero is the peak of a Ricker wavelet of `--frequency`. |
