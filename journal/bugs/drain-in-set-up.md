# A drain during a long set-up left an earlier job's files behind

**Found by:** not recorded.

**Open until `d20d084`.** In part: a notice, and a replacement that recovers before it names its directory, if the files are of another command. Neither has a fix.

**How it showed.** A job resumes, and a group runs on one host whose own disk has its files. That host is drained more than 3 s after its ranks started, and before their first restore. The group got `HALYARD_NO_CHECKPOINT`
if the drained launcher had gone by the time that the replacements restored. It went after `HALYARD_STARTUP_TIMEOUT`, and at once if the ranks were replacements themselves. `halyard drain` did not wait for it at all.

**Cause.** Until a process makes its object, its launcher knows neither that it keeps checkpoints, nor where. A timeout stood in for that knowledge.

**Fix.** Only a program that joins with `halyard_init_resilient` can have checkpoint objects, and it now says so. For each such rank that has not restored, the drained launcher and the command stay, with no time limit, and the
launcher serves its disk. The replacement lets them go when all its objects that have a directory have saved or found nothing, when it recovers without having named a directory, or when it begins to finalize.
A process that has restored one object has them stay likewise for another that it has made and not restored, if that one's group is on this host alone and has files there.

Since that disk has then been asked, a group that finds no file knows that nothing had been saved, and starts from the start. It used to be told that its checkpoints were lost, as was a group on a shared directory
that lost one host in its set-up and was drained from the other.

A replacement may also recover, or save another object, before it names its directory. For that the launcher keeps a note in `/var/tmp/halyard-UID`: a link to the folder that each rank of a command last named, if its group ran on that machine alone.
If the same command is drained there before that rank has named one, and the folder still has a checkpoint, the launcher stays until the replacement has named a directory and saved, or begins to finalize.
A tester of the fixes showed that it then stayed, for a whole phase of a job, for files in a shared directory. So it asks the other hosts, and goes if one that stays has every file of that folder.

**Tests.** `moves.DrainOfTheSameCommand`, whose first case failed without the note. `moves.DrainInSetUp`, and the first two cases of `moves.OtherMoments`. All four of the former and the second of the latter failed without the fix.

**Cost.** In a resilient program with no checkpoints, `halyard drain` returns only when the replacements have recovered. For a rank that is in no group and never recovers, that is when it finalizes; the command says what it is waiting for.
The drained launcher of any other program now ends at once, where it used to stay for `HALYARD_STARTUP_TIMEOUT`.
A link for each such rank and command stays in `/var/tmp` for 30 days. If the rank names no directory this time, though its earlier files are there, the drain returns only when its replacement finalizes.

**Tried.** A move waits 3 s for a new process, and without limit for [a replacement whose predecessor is known](one-host-group-moved.md). Putting off the move until the set-up has ended would refuse, or never begin, the drain of a rank that only computes.

**What is left, and why.** In both cases the group gets `HALYARD_NO_CHECKPOINT`, the files are untouched, and the job can be started again with that machine.

- A notice takes the machine away after 25 s. A group on one host with a local directory reports `hosts_lost` as 0, so this loss is beyond its level, and Halyard has not chosen it. To do better, the launcher would have to copy
  the files off. But until a process names its directory, the same calls have been made for every path that it could name, so that means every file of the machine. The launcher's last line says that they had yet to be looked for.
- A replacement calls `halyard_recover` first, or saves another object, and makes this one later. [The manual](../../docs/failure.md#five-rules) asks for a set-up that only allocates and makes objects. Take two jobs with the same command and disks and no note, of which
  one will make such an object after any given time, and the other never will. Until then they make the same calls. The drain of the second must return while its job runs, so at that moment the drain of the first does too.
  The disks cannot decide it, since files stay when their jobs end, and so may lie there for both. `known_bug.drain_in_set_up` shows it.

There is no note if the files were written with other arguments or from another working directory, or were copied in, or if `/var/tmp` was cleaned, or with `--mixed`. A note by the program's name alone would hold up the drains of every job
that shares a name such as `python3`.

**Removed** by the hosts' store, whose record lists every checkpoint and its holders. `moves.DrainInSetUp` is the test.
