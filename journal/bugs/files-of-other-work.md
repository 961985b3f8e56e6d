# A job deleted, moved or restored files that were not its own

**Found by** model testers of 3db911ab, whose parts were `store`, `resume`, `tasks`, `regressions` and `operator`.

| Script | How it showed | Test, in `History` unless named in full |
|---|---|---|
| `survey-deletes-another-programs-checkpoint` | An ordinary job's files counted as those of task 0. | `ASurveyLeavesAnOrdinaryJobsFiles` |
| `other-program-carries-the-checkpoint-away` | An unrelated job spread them over its own disks. | `AnotherProgramMovesNothingEvenIfItLosesAHost` |
| `fresh-start-elsewhere-destroys-the-checkpoint`, `seismic-starts-again-and-deletes-good-files`, `read-error-deletes-checkpoint-on-local-disk` | A fresh start took the lineage of what it had not restored, and so deleted it. | `AFreshStartIsNewWork` |
| `restarted-launchers-delete-their-files` | A launcher found that it was no holder, while the layout still counted on its predecessor. | `LaunchersThatStartAgainAtOnceKeepTheirFiles` |
| `drains-lose-checkpoints-of-tasks-that-wait` | A survey answered only for tasks that had begun. | `DrainsHandOnTheFilesOfTasksThatWaitOrHaveFailed` |
| `other-arguments-give-a-wrong-result`, `other-arguments-resume-before-the-first-done-task`, `other-arguments-resume-in-silence` | Another input's state was restored, and relabelled before any rank had asked. | `OtherArgumentsAreRefusedEvenAfterAJobThatNeverAsked` |
| `renamed-executable-starts-at-step-0` | It was taken for an unrelated program. | `archive.later.Strangers` |
| `metrics-show-another-jobs-checkpoint` | What had only been found was served as saved. | The script alone |

**Cause.** A job took up all that it found, and a store inferred what to delete from world numbers and runs.

**Fix.** [A job's claim rises as its ranks ask and accept](../who-owns-a-file.md), and labels name their work and command. A file that cannot be opened is `HALYARD_NO_RESOURCES`, and no loss.
The second script's other program has the same arguments, and so is now refused. That takes its trigger away, but the test keeps it.

**Cost.** Format 4. Files are spread when a rank asks for them, and no longer during its set-up.
