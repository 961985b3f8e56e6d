# With step numbers that count down, old files on local disks were restored in silence

**Found by** a tester of the core, by reading. A developer reproduced it.

**How it showed.** A program gives the checkpoint step numbers that fall, as a pass backwards in time might, and has a directory on each machine's own disk. Counting the steps that it has made:

| What happens | With numbers that fall | With numbers that rise |
|---|---|---|
| A group on one host loses it, and the spare has old files of the same run | It goes back to step 30, though 150 was saved | It is told that the checkpoint is lost |
| A job resumes from two spares' files, and goes on elsewhere. A third is started on those two machines alone | It resumes from step 20, though 550 was saved | `HALYARD_NO_RESOURCES` |

There is no warning (P80, P88, P156). The state is a true one of that older step, so the steps between are made again.

**Cause.** Whether a file is out of date is decided by its *progress*: its step, plus an offset that `History::name_next_file` raised just enough to keep the progress from falling. While the numbers fell, every file had the same progress.
So a replacement saw nothing newer in what the launchers had kept, and no launcher wrote [a note](files-on-absent-machines.md).

**The first fix.** The progress grows by as much as the step number has fallen. A save under the same number keeps its progress, since a restore saves the same state again.
So a program that saves different states by hand under one number is not helped: nothing tells those from one state.

A tester of the fix found an older case: with numbers just under 2^64, as negative ones become, the sum wrapped after a rollback, and an older step was restored in 6 of 235 jobs.
It now stops at the largest number, and none of 280 jobs showed it.

That left the numbers from 2^63 upwards, where the progress had no room to grow as they fell.

**Removed by** [format 3](../shared-directory.md). The run, the incarnation and a count of the saves order the checkpoints, and the step is only a label.

**Tests.** `archive.StepsThatCountDown`, `archive.local.StepsThatCountDown`, and the unit test `Saving.KeepsTheLatestTwoWhateverTheirStepsAreCalled`.

**Cost.** None.
