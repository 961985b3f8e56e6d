# A later job took the work that `--resume-step` or `--redo` had left

**Found by** models, testing 37323776. [A choice belongs to the job](../a-choice-belongs-to-the-job.md) has the rule and the options. All but the last three gave a wrong result, or a false success, with status 0.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `choice-is-forgotten-on-a-full-disk` | The choosing job saved only to memory, and the next took the rejected step | Nothing waited for the save that records a choice | The restore waits for it in every place, or fails for good |
| `chosen-step-0-is-forgotten` | The same after `second:0` | An initial state was never saved again | It is, as an initial state |
| `resume-step-leaves-a-cut-save-in-the-way` | No save reached a disk with room for three | The planner returned for a chosen step before it had named the unfinished saves | It takes those of a plain resumption |
| `restart-returns-to-the-rejected-inner-loop` | A restart took the next window from the old branch | The outer loop's labels did not carry the inner one's choice | Every save carries the latest choice that any member's process has met |
| `resume-step-also-takes-the-later-loops-step` | A bare step was applied to a second loop too | That loop was one rank's first, and the vote was a maximum | It must be every member's first |
| random histories, with no pause between jobs | A later loop's choice outranked a still later one of the first loop | Choices were dated in seconds | Microseconds. `--redo` no longer sleeps to the next second. |
| `interrupted-redo-resumes-the-rejected-work` | On new disks the task went on from the rejected step | The directory heard of a redo only with the first save | An object that a choice starts afresh leaves a note there first |
| `redo-is-forgotten-on-a-full-disk` | The task had emptied its result, and still counted as done | Tasks were placed before any ledger had the redo | None begins until every disk has it. A failed write ends the job. |
| `resume-step-of-a-done-task-is-ignored` | Nothing ran, and the status was 0 | Only ranks read the option | The launcher refuses, and names `--redo` |
| `stale-spares-choice-refuses-a-whole-checkpoint` | An old disk's note refused a new campaign | Any lower choice was rejected | Work records when it began, and an earlier choice cannot have left it |
| `resume-step-ignores-the-name-that-list-shows` | The latest step was taken, and the wanted one removed | On a local disk `list` shows a digest | The option takes that too |
| `left-branch-cannot-be-chosen-again` | Of two steps 50 the trial's was taken in silence | A step is all that the option can say | The job says that there are two, and how to have the other |

**Tests.** `archive.rules.Choices`, `archive.rules.Redos` and `archive.rules.histories`.

**Cost.** A choosing job waits for one save before its first step, and needs room for it. A loop that starts afresh after a choice syncs one empty file.
