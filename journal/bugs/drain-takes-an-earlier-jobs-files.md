# A drain took away an earlier job's files that a rank had yet to ask for

**Found by** a tester of the launchers.

**Open until `d20d084`.** In part: where the machine has no note of those files. And a drain waits for interrupted work that its rank never takes up.

**How it showed.** With no fault, a group on one host with a local directory began again at step 0, with no warning, after `halyard drain` had returned 0.

- The job was resumed with its machines in another order. The drained machine had the files of a group on another host, which was still in its set-up.
- The job was killed in its second shot, and resumed the first near its end. Its host was drained then, and the second shot's files went with the machine.

**Cause.** A drained launcher stayed only for the ranks that it had stopped, and only until they had saved once. Its [notes](drain-in-set-up.md) had one folder for each rank, so the first shot's replaced the second's.

**Fix.** A launcher that leaves reads the notes of every rank of the job. It stays for each folder that has a checkpoint, unless the group has gone on elsewhere or a host that stays has the same files. Every process tells
its own launcher when an object with a directory has first saved or found nothing, and that launcher then lets the leaver go. So does the rank's `halyard_finalize`.

A second note names the folder of the work that a rank has not finished. It goes when the object is destroyed or the rank finalizes. If the next job finds one, a leaver stays until that rank has saved an object of that very name.
Finished work is not awaited by its name, since the program may skip it, and the drain would then last as long as the job.

**Test.** `moves.DrainOfAnEarlierJobsFiles`. Two of its cases failed without the fix. The other two show that the drain still returns. Both of the tester's jobs now resume.

**Cost.** Such a drain lasts until the rank has come to those files; its ranks have moved by then, and the command says what it waits for. If the resumed job never takes up the interrupted work, or gives it to another rank, that is until the first rank finalizes.
A notice may use all of its 25 s. There is one more link for each such rank in `/var/tmp`, and one more message to the launcher for each object.

**A regression,** found by a tester of the fixes. A launcher was lost in one shot, and its machine came back to the same job as a spare. When that was drained, many shots later, it took its note for an earlier job's, and waited until the job's end for a shot that was long finished.
The note now has the job's number, and a job does not wait by name for its own. `moves.DrainOfAMachineThatCameBack` failed without that.
The tester also ran a resumed job that gave the interrupted shots to other ranks. Its drain waits, as the cost above says, and that stays: to let the machine go once the rank has finished other work would lose the files of a program that comes to them later.
`known_bug.drain_beside_work_that_is_not_resumed` shows the wait, with a rank that finishes other work and never comes to the interrupted one.

**What is left.** No fix for these was built, and only the first was run. A group can still start afresh if the drained machine has no note of its files:

- They were written by another command or from another working directory, or `/var/tmp` was cleaned. [That cannot be decided](drain-in-set-up.md) from the disk. `known_bug.drain_of_another_commands_files` shows it.
- The group was on several machines, and all of those are drained before it restores.
- They are of work that the earlier job had finished and this one does again, other than the rank's first. Or a job in between was interrupted too, before it came to them.

**Removed** by the hosts' store, whose record lists every checkpoint and its holders. `moves.DrainOfAnEarlierJobsFiles` is the test.
