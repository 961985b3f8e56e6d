# With step numbers that count down, old files on local disks are restored in silence

**Found by** a tester of the core, by reading. A developer reproduced it.

**Open.** No fix has been tried.

**How it shows.** A program gives the checkpoint step numbers that fall, as a pass backwards in time might, and has a directory on each machine's own disk. Counting the steps that it has made:

| What happens | With numbers that fall | With numbers that rise |
|---|---|---|
| A group on one host loses it, and the spare has old files of the same run | It goes back to step 30, though 150 was saved | It is told that the checkpoint is lost |
| A job resumes from two spares' files, and goes on elsewhere. A third is started on those two machines alone | It resumes from step 20, though 550 was saved | `HALYARD_NO_RESOURCES` |

There is no warning (P80, P88, P156). The state is a true one of that older step, so the steps between are made again.

**Cause.** Whether a file is out of date is decided by its *progress*: its step, plus an offset that `History::name_next_file` raises just enough to keep the progress from falling. While the numbers fall, every file has the same progress.
So a replacement sees nothing newer in what the launchers have kept, and no launcher writes [a note](files-on-absent-machines.md). By reading, the same holds for a program that saves by hand under one number.

**To avoid it,** give the count of the steps made, and work the time out from that. Or share the directory.

**Left to try.** Raising the offset by one more, so that every save of a new state has a greater progress. A restore's save of the same state must keep its own.

**Test.** `known_bug.checkpoint.steps_that_count_down`, with both cases.
