# A second move in the replacements' set-up lost a checkpoint that was still on offer

**Found by** a tester of operations.

**How it showed.** A group on one host, with no directory, was given notice and left its checkpoint with its launcher. Its replacements were then given notice too, or drained, or crashed, before they had restored.
The next ones got `HALYARD_NO_CHECKPOINT`, though the first launcher still had every part. The drain was not refused.

**Cause.** With no survivor, a restore trusts only the parts of the incarnation just before, since a later one may have saved again. The one in between had left none. And a process with no checkpoint object counted as safe to move after 3 s.

**Fix.** A process tells its launcher that it keeps checkpoints before it takes part in any save. So a launcher knows when one has exited without doing so, and tells the others. A part is then listed as that process's.
An offer also says if its rank was stopped without consent. While such an offer stands, no move that Halyard chooses takes the replacement before it has restored, since the first machine has only 25 s.

**Tests.** `moves.ReplacementsInTheirSetUp`, whose three cases failed without the fix, and a case of `LeftParts`.

**Cost.** One more message between launchers, and such a drain waits for the restore. If the replacements' own launcher is lost in their set-up, nobody can say that they saved nothing, so the checkpoint is still reported as lost.
That is the loss of the group's only host, which its level does not survive.
