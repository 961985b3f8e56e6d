# Shrinking, drains and stuck saves go wrong at the edges of their fixes

Found by a model testing 5b42ed90. All five are open, and are regressions: 04cf411e passes them. No fix has been tried yet.
Each has a script in `tests/open/reshaped`, and the expected failure `known_bug.NAME`.

| Name | Rank | What happens | Cause |
|---|---|---|---|
| `early-drain-ends-a-rigid-job` | 2 | A job with `--min-hosts` and `--max-guests 0`, whose state cannot be cut anew, resumes a checkpoint and is drained in its set-up. It shrinks, its restore is refused until no restart is left, and it ends with 1. The drain should be refused (P150, P156). | `has_room` takes `may_shrink`, which is true before any save has shown that the state can be cut anew. `trial_needs_drained_hosts` wants `has_saved`, so the drained host is let go. |
| `early-loss-shrinks-a-rigid-job` | 2 | The same job loses a host in its set-up. It shrinks, uses up its restarts within 2 s and ends with 1, where it should wait for a spare (P36, P144, P156). With a declared file for each rank and no checkpoint, it ends with 0 on fewer ranks, and leaves the former rank's file as it was. | `take_wanted_shape` shrinks while `!has_saved` if guests have no room. `go_back_if_failed` has no way back without holders, so each refusal uses a restart. |
| `stuck-save-ends-a-healthy-group` | 2 | With `HALYARD_STEP_TIMEOUT` and no `--restarts`, one group's save function hangs. Another group, which keeps stepping, is killed after `HALYARD_GRACE` (P46). | `find_standstill` returns `find_stuck_save` first, even with no restarts. |
| `probe-file-ends-a-smaller-job-with-65` | 2 | The one rank that owns a cell writes `probe-STEP` whole. Killed on 4 ranks and resumed on 3, the job ends with 65, though every file is right (P94, P131). | `RanksFiles::doubt_mixed_sets` takes any file that member 0 has not written for one of a set with a file for each rank. |
| `drain-in-a-long-stage-repeats-steps` | 3 | An outer loop has a short stage and then a long one, with an inner loop. A drain in that waits all of `HALYARD_STARTUP_TIMEOUT`, and then restarts with no save, so inner steps are repeated (P149). | `Moves::Seat::is_worth_awaiting` judges by the outer loop's previous step, however long the present one has lasted. |

**Fixed: `early-drain-ends-a-rigid-job`.** A drain counts on shrinking only once a save has shown that the state can be cut anew.
