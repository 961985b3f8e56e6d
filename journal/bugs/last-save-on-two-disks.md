# A job that was ended host by host put its last save on two disks

**Found by** a model tester of 3db911ab, whose part was `store`.

**How it showed.** `job-ended-host-by-host-keeps-no-redundancy`: four disks of six could not resume.

**Cause.** Each notice took its host out of the holders, though without `--restarts` the first one ends the job.

**Fix.** In such a job a host with notice stays a holder.

**Test.** `record_rules`: `Leavers.AJobThatNoticesEndKeepsAllItsHolders`.
