# A group on one host was moved away from its only checkpoint

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** In `drain-loses-one-host-group` the drain exited with 0 and the group ended with `HALYARD_NO_CHECKPOINT`. In `slow-host-move-loses-checkpoint` (K2) the launchers did the same unasked.

**Cause.** Any directory was taken for a shared one. The members' marker cannot tell, since members on one machine all see it.

**Fix.** Before such a group consents to a move, it asks the job's other machines whether they see a file that it has just written. If none does, a slow host stays.
A drain goes ahead, and its launcher serves the files until the replacements have saved. With no directory it is refused, since a copy in memory is made only after the commit, and could fail. A notice [hands the checkpoint over](failure-in-drain.md), or says whose leaves with it.

The first version of that question let the other machines try every likely path, as a restore does. Where each has its own working directory on one file system, they found the files by the
asker's absolute path, and the replacements did not. Now they look only where their own ranks would, and remember a directory that they have vouched for.

A group that is moved before it has made its checkpoint object was told that a checkpoint had been lost, since all its members were replacements. The launcher that stops
them now tells the others that they had none. With a directory that is enough only [once their disk has been asked](drain-in-set-up.md), since it may have an earlier job's files. A launcher cannot know that a program
is going to make a checkpoint object, so a move waits 3 s for a new process, and for as long as it takes for the replacement of one whose group was on this host alone.

Sending one member ahead as a guest, so that the group could be drained with no directory, was considered. It needs room for guests, two more recoveries, and more than one member.

**Tests.** The tests of a group on one host in `moves.Refusals`, the slow host in `moves.UnaskedMoves`, and the first of `moves.OtherMoments`.
All fail against `1ca4a8b`, but for the group that is drained because another machine sees its directory.

**Cost.** With no directory, a drain that used to exit with 0 and lose the checkpoint now fails.
