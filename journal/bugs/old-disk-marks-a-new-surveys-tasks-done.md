# An old disk marked a new survey's tasks as done

**Found by** a model that tested 04cf411e as an operator.

**How it showed.** The user mended the program, emptied `--checkpoint-dir` on the three machines that were up, and started afresh. The fourth came back as a spare. The survey ended with 0, and 8 of 12 tasks had never run.

**Cause.** A list of done tasks named the command and the inputs, but not the start that it belonged to. So any such list was merged into any survey.

**Fix.** A job that places its first task with no list *begins* the survey, and every list has that job's date. Lists of two starts are never merged. The job that has begun the survey turns a host with another start away, whatever its date, and says how to go on from either.
Any other job takes the later start's list, reopens what it had taken from the earlier one, and writes over that with a warning. If the survey began with no checkpoints either, those of earlier runs are not its own. A list of 0.3.0 has no date, and so is the earliest.

| Option | Why not |
|---|---|
| Enter a fresh start as a redo of all tasks | The old start is then a redo that the new list has missed, so both lists become void. |
| Count only what both lists have | It needs no date. But a user mostly stops a wrong survey early, so most of the new one would run again. |
| Always ignore the earlier start | It was built first. But a user who resumes with a new machine first, and the used ones as spares, does just what this one did, and lost the whole list. |
| Always refuse a disk of another start | Where a scheduler deals out the machines, two starts are usual, and every later job would be refused. |

**Test.** `fixed_bug.old-disk-marks-a-new-surveys-tasks-done`, and `fixed_bug.old-disk-gives-a-new-survey-an-old-step`, in which the old disks' unfinished tasks got the new ones given up.

**Cost.** Nine bytes in each list. If the only disk with a list comes after the first task has begun, it is turned away, where 0.3.0 took its list.

**What is left.** Two starts that never met can be ordered only by their dates, so those must be right to within the time between the two.
