# A job that is refused a checkpoint moves its files

**Found by** [the audit](../audit-record.md). A job of 12 ranks was refused the checkpoint of 6, but had already recoded it for its own placement. The first job could still resume.

**Cause.** The stores spread whatever they found over the new job, and answered a restore only after that. Only ranks can tell whether a checkpoint fits.

**Fix.** A checkpoint of another number of ranks now stays as it is until the world's run begins. Each store answers a first restore with a *sample*, which is any whole part that its disk has.
If no member finds an obstacle in its sample, all ask again, and that begins the run. A host's loss or departure also ends the wait, since the files may then need a new home.
A job of the same size takes the path that it took before.

**Test.** `test_a_job_of_another_size_moves_no_file`, in `fields.Refusals`. Its first form gave the odd entry to the last member alone. That failed with the fix too, since every sample was member 0's part, and is the second case below.

**The rest.** With the same number of ranks, or an obstacle in nobody's sample, the files were still moved. They are now [only copied](../who-owns-a-file.md) until the ranks have accepted them, and a job that ends before that removes its copies.
`History.AJobThatRefusesTheCheckpointLeavesTheDisksAsItFoundThem` is the test.
Each job also renames a disk's folder, which is how it locks it.
