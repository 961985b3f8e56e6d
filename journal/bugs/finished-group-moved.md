# A move of a group that had finished its loop failed the job

**Found by** a tester of operations.

**Open until `d20d084`.** In part: a notice to a whole group that has destroyed a checkpoint in memory, or that is still at work after its loop on several hosts.

**How it showed.** One group had ended its loop and waited in `halyard_finalize`, while others worked. After a notice to its host, the replacements got `HALYARD_NO_CHECKPOINT` until no restarts were left, and no loss had been named.
So it was after a drain, if the group had destroyed its object. And the drain of a host that had only such ranks never returned, since it waited for a checkpoint.

**Cause.** An object whose loop had ended handed over only for an eviction. A notice waited for such ranks until its last moment, which left no time to serve anything. A process with no objects counted as safe, and its files were not served.

**Fix.**

- Such an object hands over for a move too, and a launcher stays for the files of a process that has destroyed its objects, as `halyard_finalize` does. It is let go when the replacement has saved or begins to finalize.
- A notice stops waiting 10 s before its deadline, if its idle ranks have checkpoints to hand over that would go with the leavers, and some other host stays. Of a group whose hosts all have notice, the last goes early, and its replacement finds the others finalizing.
- A process that has destroyed its objects is judged by what it last said of them. If their group was on that host alone and had no directory, a drain is refused and a notice names the loss.
- An object with a directory tells the launcher, as it is destroyed, how many members it had and which file it last wrote. The launcher used to go by the last living object alone, so an earlier one's local files were overlooked, and the job failed.
  On a notice it now asks the other hosts for that file, if the group ran on this one alone. If a host that stays can see it, the directory is shared, and the ranks are left to the last moment.
- A drain whose only ranks with checkpoints have been finalizing for 10 s is refused, with that reason.

**A first fix that did harm.** It went early whenever the idle ranks were finalizing or unsafe. A tester of the fixes showed that this failed jobs which would have ended within the notice: another rank was still getting results
from those ranks, or they had nothing to hand over.

**Tried.** A destroyed object in memory was kept until the process left, and handed over like a living one. `known_bug.notice_of_a_destroyed_checkpoint` then passed. But replacements that skip the finished work, as the manual asks, and make a like object
for the next, got the finished work's state in place of an error. [The two make the same calls](like-objects-change-places.md), so that was undone. It would also keep each destroyed object's memory.

**Not built.** Ending the replacements' loops at once, since their predecessors had finished, was considered. A program that uses its state after the loop would then go on from the initial one, with no error.

**Tests.** `moves.DrainsOfFinishedGroups`, `moves.NoticeOfAFinishedGroup`, `moves.NoticeOfAFinishedGroupsFiles`, `moves.NoticesOfAFinishedGroupsHosts` and `moves.NoticesOfAFinishedGroupsDisks`. `moves.NoticesThatGainNothingByHaste` failed with the first fix, and `moves.NoticesOfAFinishedGroupWithASharedDirectory` with the second.
`moves.NoticeOfAOneHostGroupWithASharedDirectory`, `moves.NoticeOfTheFilesOfAnObjectThatIsNotTheLast` and `moves.NoticesOfTheDisksOfAnObjectThatIsNotTheLast` failed before objects reported their files.

**Cost.** The replacements repeat the steps since the last checkpoint, and the end of the body, unless the program skips loops that have ended. That now also happens to a job that would have ended in a notice's last 10 s, and a rank that still needs those ranks' memory then gets `HALYARD_PEER_FAILED`. That takes a whole group on the host, with no directory that another host sees, or with a local one in any loop that it has finished. Or it takes local directories, and notices to as many ranks as the group has.
This is kept, since without it every notice to such a group fails a job that goes on for longer. Ranks send two more kinds of report.

**What is left.** A checkpoint in memory that the program has destroyed is gone. If its whole group is then given notice, the replacements must skip that loop, as [the manual](../../docs/failure.md#five-rules) says. If they do not, the job fails, and the launcher names the loss: `known_bug.notice_of_a_destroyed_checkpoint`.
So it may be for a group on several hosts that all have notice, if it is still at work after its loop for the whole 25 s.

**Removed** by the hosts' store, whose record lists every checkpoint and its holders. `moves.NoticesOfFinishedGroups` is the test.
