# Hosts that return behind a cut start a second job

**Found by:** not recorded.

**Open** in part. A machine rejoins with `--spare`, which never founds a job. Machines that are all given `--host-index` still do if they share no writable working directory with the job, and have lost their disks or the cut outlasts `HALYARD_REJOIN_TIMEOUT`.

**How it showed.** It is what was left of [two jobs in place of one](two-jobs-in-place-of-one.md). A job had moved to spares, and a launcher was started for every index, with the same command, secret and rendezvous,
on machines that could not reach those spares. They began a job of their own.

**Cause.** A new launcher knew nothing of the one before it, so the silence of the spares looked like a first start.

**Fix.** While spares have most of the votes, each launcher with an index of its own keeps a note of their hubs on its disk. The note follows the placement, so a host that crashes has one too. A new launcher that finds it
calls those hubs, and its `Join` keeps the rendezvous from beginning a job. It lets go after that timeout, since [a refused call proves nothing](refused-calls.md). If the cut heals first, the
running job calls the rendezvous, and they all become its spares. The other hosts' start-up timeout does not run meanwhile. A job that stays on its first hosts writes nothing.

It had been argued that notes would stop every requeue after the spares have gone. But a launcher that sees the job end removes its note, and the wait has a limit.

If a second job does begin, the first calls its hub when the cut heals, which ends it with status 1. That used to wait for most of the first job's *hosts*, which a job that had shrunk onto a few could never show.
It now counts their ranks. A checkpoint directory's lock keeps the two apart until then.

**The same commands then waited for 15 minutes** after such a job had been killed, though the spares' machines were calling too: `same-commands-wait-after-drains`. Nothing told the hub that those were the very machines.
Each keeper of a job that has moved now has a locked note, and its machine's next launcher shows the hub those that are unlocked. Once half of one set of keepers have ended as that set, no majority is left, and the hub
founds the job. Comparing addresses would not do, since a second spare may run beside a living one. One note for each machine was tried first, and failed where spares share a `/var/tmp`. The test is `spares.NotesOfKeepers`.

**A witness in the working directory** (K34, from a model's reading of 37323776). The argument below left one thing out: two jobs harm each other only through files that they share, and a shared folder can carry word across the cut.
A checkpoint directory's lock did that, but most jobs have none. So while a job has moved, each keeper rewrites a hidden file in the working directory every second, from a thread. A launcher that could found a job watches that file,
and holds the rendezvous back until it has not changed for 5 s by its own clock. The file goes at the job's end, or when a later launcher has seen it still.

| Also weighed | Why not |
|---|---|
| A lock on the directory itself, which leaves no file | NFS keeps a directory's locks on each machine |
| The file's date | It compares two machines' clocks |
| Moving the note there | A note cannot tell a job that runs from one that was killed, and so needs the timeout |

The name does not depend on the secret, and the contents, which do, are closed to others. `spares.Beacon` has both cases, empty disks and a long cut, and fails without it. A killed job leaves the file, which can cost the next start 5 s.
A file server that stalls for 5 s silences the witness.

**Why no design can do the rest.** With no folder in common, in each of these pairs the new launchers have the same arguments and disks, and hear the same. They must start in the first case, so they start in the second.

| They must start | The job runs on behind a cut |
|---|---|
| It is a first start | Their disks are new, or lost the note to a cleaning of `/var/tmp`, or their working directory is another |
| The spares have been switched off for good, and the job is being resumed | The cut is longer than they wait. A longer `HALYARD_REJOIN_TIMEOUT` covers a longer cut. |

**Test.** `spares.Notes`, `spares.NotesOfCrashedHosts`, `launch.NotesOnLoopback` and `JobNotes.*`. `spares.Healing` and `HubTest.OrIfOneCallsThatHasMostOfThatJobsRanksAsGuests` show the ending. `spares.Rejoining` has the same fault with `--spare`. `known_bug.spares.EmptyDisksBehindACut` shows what is left.

**Cost.** A small file in `/var/tmp/halyard-UID`, and a field in two of the launchers' messages. A host that leaves for good leaves its note, of under 1 KiB, to [later jobs' cleaning](notes-accumulate.md), or the system's.
A job that had moved to spares, was not seen to end, and is resumed with the same secret while those
machines are switched off, waits for 15 minutes. Its launcher says why, and how to avoid it.
