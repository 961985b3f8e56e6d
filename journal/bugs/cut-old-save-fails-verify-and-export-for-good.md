# A save that 0.1 never finished makes `verify` and `export` fail for good

**Found by** a model, testing 37323776.

**How it showed.** 1ca4a8b is killed in the middle of a save (also in 2 of the first 50 random runs). `upgrade` leaves an empty mark for that step. Even when the job has gone on to step 90, `verify` exits with 1, `remove --yes` finds nothing, and `export` with no `--step` picks the phantom step 20, and fails. `remove --step 20` should cure it.

**Cause.** tools/files/upgrade.cc writes a mark with no label for `lost`. tools/files/standing.cc `standings_of` lists those with no label first, and export.cc `choose_saved` takes the first.

**Fix.** The mark has the label that the checkpoint would have had. So a job that has gone further beats it, and `remove --yes` takes it for an abandoned branch.

**Test.** [`cut-old-save-fails-verify-and-export-for-good`](../../tests/open/disks/cut-old-save-fails-verify-and-export-for-good.py), which showed it in 3 of 3 runs.
