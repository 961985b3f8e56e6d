# A choice depended on a launcher, a process or a clock

**Found by** a model that tested 04cf411e as an operator. Each showed in 3 of 3 runs, and its control passed. Each name is a script in `tests/open/disks`, and its test is `fixed_bug.NAME`.
[The design](../a-choice-belongs-to-the-job.md#one-choice-in-the-record) has the options that lost.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `spare-ignores-the-surveys-resume-step` | A spare without `--resume-step main.task-2:40` got task 2, and went on from the rejected step 50. Status 0. | The option was only in the environment of its own launcher's ranks. | It is in the job's record, from which every launcher sets its ranks' environment. |
| `resume-step-also-takes-the-scripts-next-program` | In `./forward && ./backward`, the second took its own step 40, which came from the mistake: 1110 for 110. | What earlier loops had chosen lived in the process. | The launcher hears it with each accepted restore, and tells the next program. |
| `redo-of-a-waiting-task-is-forgotten-without-local-disks` | The job was stopped before the redone task's turn, and the next took up the rejected work. | Only that task's own ranks wrote to the directory. | A redo is an ask, which every task notes in the directory that it opens. |
| `slow-clock-keeps-a-rejected-later-loop` | One host was an hour ahead during `second:40`. A later `main:40` kept what `second` had saved. | A choice's number was the latest of the members' dates. | A place dates each ask after all that it has, and a choice takes its ask's date. |
| `wrong-date-of-every-host-reorders-choices` | The same with one host, and with `--redo`. The fixer wrote it, since the one above passes if only host 0 is asked for the date. | As above. | As above. |
| `redo-is-refused-for-the-checkpoints-that-it-ignores` | A mended program with a larger state or a new description was given up. So was a task whose old files were empty. | The directory was checked against the object before the choice was applied. A file with no label counted as wanted. | Only what the choice has not left is checked. A fresh start's note has the highest count that it leaves. |
| `step-of-a-later-program-is-forgotten` | The fixer found it by reading. A job with `backward:40` was stopped after `forward`, and in the next, `backward` took its step 50. | The ask was only in the first program's directory. | That program hands the asks that it finds to its launcher. |
| `refused-resume-step-binds-later-jobs`, of a model that tested 7f6724a6. Its test is in `archive.rules.Choices`. | After `a:7,b:7` was refused at `a`, every plain job failed at `b`. | Only the refused object's ask was withdrawn. | All are, but for those of a survey's other tasks. |
| `requeued-job-with-two-chosen-steps-is-refused` | The second requeue of `main:100,second:40` ended with 1. | The new choice of `main` overwrote the chosen step in the labels of `second`. | A choice that is only carried keeps that step. |

**Cost.** A job with either option asks its store once for each ask, in each process. `--redo` leaves an empty file for each range of tasks in each place. Launchers' applications and the record have 12 bytes more, and the list.

**What is left.** With no `--checkpoint-dir`, and a directory for each task, a redo of a task that has not begun is in no place that the next job need meet. A job that is stopped then names those tasks, but one that is killed cannot.
A script that skips its finished programs tells the later ones nothing, so they need their own `NAME:STEP`, or a declared input.
