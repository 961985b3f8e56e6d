# A drain during a long set-up left an earlier job's files behind

**Found by:** not recorded.

**Open.** In part: a notice, and a replacement that recovers before it names its directory. Neither has a fix.

**How it showed.** A job resumes, and a group runs on one host whose own disk has its files. That host is drained more than 3 s after its ranks started, and before their first restore. The group got `HALYARD_NO_CHECKPOINT`
if the drained launcher had gone by the time that the replacements restored. It went after `HALYARD_STARTUP_TIMEOUT`, and at once if the ranks were replacements themselves. `halyard drain` did not wait for it at all.

**Cause.** Until a process makes its object, its launcher knows neither that it keeps checkpoints, nor where. A timeout stood in for that knowledge.

**Fix.** Only a program that joins with `halyard_init_resilient` can have checkpoint objects, and it now says so. For each such rank that has not restored, the drained launcher and the command stay, with no time limit, and the
launcher serves its disk. The replacement lets them go when all its objects that have a directory have saved or found nothing, when it recovers without having named a directory, or when it begins to finalize.
A process that has restored one object has them stay likewise for another that it has made and not restored, if that one's group is on this host alone and has files there.

Since that disk has then been asked, a group that finds no file knows that nothing had been saved, and starts from the start. It used to be told that its checkpoints were lost, as was a group on a shared directory
that lost one host in its set-up and was drained from the other.

**Tests.** `moves.DrainInSetUp`, and the first two cases of `moves.OtherMoments`. All four of the former and the second of the latter failed without the fix.

**Cost.** In a resilient program with no checkpoints, `halyard drain` returns only when the replacements have recovered. For a rank that is in no group and never recovers, that is when it finalizes; the command says what it is waiting for.
The drained launcher of any other program now ends at once, where it used to stay for `HALYARD_STARTUP_TIMEOUT`.

**Tried.** A move waits 3 s for a new process, and without limit for [a replacement whose predecessor is known](one-host-group-moved.md). Putting off the move until the set-up has ended would refuse, or never begin, the drain of a rank that only computes.

**What is left, and why.** In both cases the group gets `HALYARD_NO_CHECKPOINT`, the files are untouched, and the job can be started again with that machine.

- A notice takes the machine away after 25 s. If no process has named the directory by then, nobody knows which files to carry off. The launcher's last line says that they had yet to be looked for.
- A replacement calls `halyard_recover` first, or saves another object, and makes this one later. Until then it, and its predecessor, have made the same calls as a program that recovers by hand and never keeps a checkpoint. A rule that ever lets the
  latter's machine go lets the former's go too. A list of the machine's checkpoint directories could not be relied on instead: it would have to lie on another file system than theirs, such as one that is new at each boot.
  [The manual](../../docs/checkpoints.md#what-the-program-must-do) asks for the objects to be made first. `known_bug.drain_in_set_up` shows it.
