# A job that was ended host by host put its last save on two disks

**Found by** a model tester of 3db911ab, whose part was `store`.

**How it showed.** `job-ended-host-by-host-keeps-no-redundancy`: four disks of six could not resume.

**Cause.** Each notice took its host out of the holders, though without `--restarts` the first one ends the job.

**Fix.** In such a job a host with notice stays a holder.

That alone caused a new loss, which a model tester of the fix found: `notice-without-restarts-leaves-the-checkpoint-on-the-leavers`. Three machines of five were really taken away, and the other two could not resume.
The launchers cannot tell the two cases apart, so the last save now serves both. If more hosts have notice than the level allows, those that stay get every part whole as well, and are the receipt's voters.

**Cost.** That save sends and writes one more copy of the state.

**Test.** `record_rules`: `Leavers.AJobThatNoticesEndKeepsAllItsHolders`; `sick.NoticesWithoutRestarts` and `sick.EndedHostByHost`.
