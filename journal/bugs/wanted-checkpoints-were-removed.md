# Jobs and tools removed checkpoints that were wanted, or named the wrong one

**Found by** models, testing 37323776.

| Script | How it showed | Cause | Fix |
|---|---|---|---|
| `resume-step-deletes-the-left-branchs-inner-loop` | The job said that the files stay, and removed them as its outer loop passed that step | `is_left_behind` compared step numbers of two branches | An earlier job's inner loop with an earlier choice than the outer loop's is not left behind |
| `remove-deletes-what-a-job-of-another-size-needs` | `remove --yes` deleted the pairs of a job of four for those of a job of six | The planner keeps a smaller group's checkpoints apart by the job's size, and the tool did not | It does |
| `remove-trusts-a-chosen-branch-that-is-lost` | Three sound disks removed the only whole checkpoint | A chosen winner did not have to be whole here | It must be, as any other |
| `remove-trusts-a-folder-that-jobs-ignore` | A folder that was renamed to `store-X.old` beat the live one | The tools went by the prefix, and launchers by the whole name | Both use the launcher's parser |
| `removed-step-comes-back-after-a-power-cut` | The next job took the removed step | No folder was synced | Each is, in the order of the removals |
| `export-takes-the-wrong-level-below-step-0` | Step -8 gave the level of step -7 | The remainder was unsigned | It is signed, as in `halyard_grid_bind_step` |

**Tests.** `archive.rules.Tools`, and `test_the_inner_loop_of_the_branch_that_was_left_stays` in `archive.rules.Choices`.

**Cost.** Where each disk has only a share, `remove --yes` frees nothing, even after a choice, and `--step` is needed. An inner loop from before a choice stays until it is removed by hand, even if it came before the chosen step:
an inner checkpoint does not name the outer one from which it began, so ancestry cannot be asked. `remove` syncs once for each file.
