# Swapped time levels passed after a drain, in a new job, and with several sweeps

**Found by** model testers of the fixes to 3db911ab, whose parts were the tools and the clients. The scripts are `swapped-levels-pass-after-a-drain` and `swapped-levels-pass-with-substeps`.

**How it showed.** A program that swaps its own pointers went on from an odd step, and gave a wrong result with status 0.

**Cause.** [The check](swapped-levels-at-a-restart.md) compares with a note of the step after the save. A move stands still before that step, and a new job has no notes. And a note was a set, in which A, B, A is the same as B, A, B.

**Fix.** A note counts how often each array was exchanged. And each rank follows the kept arrays that take turns in a field, with a period of up to four steps, for as long as they keep time.

- A move or a timed save waits for a step at which the levels have their first roles, if that takes at most 0.5 s. The result is then right, however the program chooses them.
- Any other save puts into its part's preamble what the first step exchanged. After a move, or in a new job, a restored step that exchanges just that fails, before anything is saved.

To refuse alone was rejected: a right program may begin its turns again at any step, and a drain should not end it. To wait alone could outlast a notice, and cannot move a save whose step the program chose.

A model tester of this fix showed, in `own-loop-with-levels-cannot-resume`, that it refused a right loop which only saves. So nothing is judged unless the first call is for the restored step.
In that tester's `swapped-sweeps-pass-after-a-kill-in-the-step`, the note had only the step's first exchange. If that differs, the saved turn counts in a restart too.

**Tests.** `checkpoint.Turns` and `.TurnsAtAMove`. The first script can no longer set up, since none of its ten drains comes at an odd step.

**Cost.** While levels take turns, each exchange of a field takes a lock and looks through the entries. A move can come up to three steps later. Format 4 has one more word.
A right program is refused if it is resumed out of turn, by a new job or after a move with long steps, at the very step where it first breaks the turns and goes back to its first array. `HALYARD_TRUST_LEVELS=on` lets it through. That regression is **open,** in `known_bug.checkpoint.TurnsFirstBrokenAtTheSave`.

**A group whose hosts are all lost** had no note either, and passed (K18). A rank whose host has no note now goes by the saved turn, as a new job does. `checkpoint.Turns` tests it. The right program above can be refused there too.
With no grid the library sees only the arrays' bytes, which are the same whichever role each has. An entry that follows a pointer is saved by its role, and needs no check.

**What is left.** Levels that have not gone round once, or have been out of time, predict [nothing](mistakes-that-a-restore-cannot-see.md#what-has-no-fix). `known_bug.checkpoint.SwappedInANewJob` now shows that, with a save at step 1 in place of 5.
