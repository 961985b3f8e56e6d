# Catching up with the directory

**The problem.** With `directory_interval_steps` most saves stay with the hosts. At a notice only the loop that was being stepped saved, so [an outer loop's saved work went with the hosts](bugs/saves-that-skipped-the-directory.md).
Writing is collective among the outer loop's members, who are then in different inner loops, or blocked in a reduction.

| Option | Verdict |
|---|---|
| The inner loop's save for the move also writes the other objects | It is in step only if both have the same members. Shots on several groups do not. |
| Each rank writes its other objects as it stands still | A move can be called off, and some members would then be in a write and others in the next save. A rank that waits in a reduction never stands. |
| An object with smaller groups inside never skips | The option would do nothing for an inversion, which is its main user. |
| The launchers write from their stores | They know nothing of the directory's protocol, its claim or its gates. |
| A thread for each skipped save, and one vote | **Taken.** |

After a skipped save each member has a thread that waits. It votes for the write once its process stands still for a move, or the object has made no step for 1 s of a move, or its loop ends. It votes against once the next save comes.
Every member votes exactly once, on a topic of its own, so none is ever out of step. A process reports that it stands only when its threads have ended. The second of stillness keeps the main loop from writing twice for one move.

A restart that has only restored the outer loop keeps the part that the store gave it. After a recut, or with another job's label, the state is saved again at once instead.

**A wrong guess.** With local disks a rank had one snapshot, and reused it. The first design kept that, and had the next save wait for the vote before it copied. But a member may need another's next step before it comes to that save, and both would wait.
So the skipped snapshot stays.

**Cost.** One thread and one round of one word for each skipped save, in the background. 2,000 skipped saves on four ranks and four cores took 3.3 to 3.9 s, and 3.6 to 4.4 s in 0.3.0, in three alternating runs.
A second snapshot for a job with both `--checkpoint-dir` and this option. One more write to the directory at the end of each loop, inner ones too.
An object with no loop, whose latest save was skipped, is now destroyed together by its members.

**What is left.** If one group has already begun the outer loop's next save while another stands, the vote fails, and that save cannot end either. The directory then has an older step.
