# `--resume-step`, `--redo` and drains go wrong at the edges of their fixes

Found by a model testing 5b42ed90. Each name is a script in `tests/open/choices`, whose control passed there. [The ledger](../../tests/open/README.md) explains the ranks, and has each one's state:
an open one is the expected failure `known_bug.NAME`, but for the one that needs 0.3.0, which is run by hand. A *regression* did not show before the fixes under test.
An *ask* is the note on disk of a job's `--resume-step` or `--redo`.

| Name | Rank | Regression | What happens | Cause |
|---|---|---|---|---|
| `later-start-drops-a-redo` | 1 | yes | A survey has been begun on two machines. `--redo 0` on the one with the earlier start is killed after the task has emptied its result. A job with both disks calls the task done, and ends with 0. | By reading: `DoneTasks::add`, `Tasks::news_in` and `page.set` drop the earlier start's whole list, with redos that are later than the other start. |
| `false-start-erases-the-done-tasks` | 1 | yes | A survey's command is started on a new machine, and killed at its first save. A job with all the disks warns, runs the done tasks again and leaves the others' saves. In 2 runs of 6 it also gave the unfinished tasks up, and ended with 1. | By reading: the later `began` always wins. `NoteSavedTasks` can be recorded before the list has set `first_run`, which then hides those files. |
| `choice-binds-another-work-on-the-disk` | 1 | yes | Two works with different descriptions share a `--checkpoint-dir`. After `--resume-step main:40` for one, the other goes back to 40, or is refused. | An ask has only a digest of the object's name (`name_in_asks`), with no program or description. |
| `redo-throws-back-another-survey` | 1 | yes | Two surveys share a `directory`. After `--redo 0` for one, the other's task 0 starts afresh. | `ask_to_redo` holds only task numbers, and `SharedDirectory::least_choice` applies it to every command's objects. |
| `refused-twins-redo-binds-the-running-survey` | 1 | yes | A job with `--redo 0` is refused, since a running survey has the `--checkpoint-dir`. The next job leaves that survey's saves of task 0. | `follow_choice` writes the ask without the directory's claim, and a redo's ask is never withdrawn. |
| `redone-tasks-new-work-is-dropped` | 1 | yes | A `--redo` is killed before its task begins. In the next job a new machine runs the task, and saves. The job after that starts it afresh again. | By reading: a redo has two dates, `options.redone_at` and the later `record.choice.date`. A host with no ask labels saves with the first, and one with the ask demands the second. |
| `old-scripts-second-program-starts-afresh` | 1 | yes | 0.3.0 ran two programs in turn, with `--resume-step` for the first. This build warns, and starts the second afresh, though it had saved. | `EarlierChoices::latest` gives the second the first's choice as its least, and 0.3.0 labelled the second's saves with choice 0. |
| `requeued-choice-refuses-the-next-job` | 2 | yes | A job with `--resume-step main:40` is requeued with the same command, and goes on. The next job, without the option, is refused. | The requeued job notes a new ask, but `Resumer::begin_timeline` follows its date only if it takes the very step that was chosen. |
| `new-machine-forgets-a-waiting-tasks-choice` | 1 | no | A survey with `--resume-step` for a task is killed before that begins. In the next job an empty spare gets the task, and takes the rejected step in silence. | An earlier job's asks reach ranks only from their own hosts' disks (`agree_on_ask`). |
| `drain-does-not-hand-on-a-choice` | 1 | no | A job with `--resume-step` for a later loop is drained to spares, and killed before that loop. The next job, on the spares, takes the rejected step. | Spares keep asks only in memory, and a drain hands on no `asked-by-*` file. |
| `typo-cancels-a-waiting-choice` | 1 | no | A `--resume-step` is stopped before its loop. It is given again with a wrong step, and refused. The next job takes the rejected step in silence. | `latest_ask` returns the withdrawal, which hides every earlier job's ask too. |
| `drain-of-a-surveys-relay-ends-it` | 2 | no | Two hosts of a survey are cut apart, and a third relays for their launchers. Its drain succeeds, and the survey ends with 1. | `report.relays` counts only ranks' data, and not what the mesh relays. |
| `two-drains-take-the-last-relay` | 2 | no | Two hosts of four are cut apart. The other two are drained 0.2 s apart. Both drains succeed, and the job ends with 1. | By reading: `is_last_relay` asks only whether the leaver relays now, so the next relay is let go too. |

Two depend on an order. `later-start-drops-a-redo` passed once with its hosts the other way round, and `two-drains-take-the-last-relay` with its drains so.
The latter is a race: at the same order it showed in 5 runs of 6, and in the other the drain of the relay was rightly refused.

**Fixed: `requeued-choice-refuses-the-next-job`.** If the asked step has gone, a checkpoint that has gone on from that same step now meets the ask, as it meets the option itself.
To date the requeued job's saves anew was the other way, but its later loops would then start afresh.
