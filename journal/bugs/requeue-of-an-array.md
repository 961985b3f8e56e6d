# The Slurm script requeued a whole array

**Found by** a model tester of 3db911ab, whose part was `operator`, with `slurm-script-requeues-a-whole-array`.

**Cause.** The last task's `SLURM_JOB_ID` is the array's. **Fix.** The task is named by the array's id and its own index. **Test.** None in the suite. **Cost.** None.
