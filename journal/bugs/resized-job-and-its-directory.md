# A resized job was kept out of its own directory

**Found by** a model tester, before resizing was released.

**How it showed.** With the `directory` option, saves failed with "another job or group is using the checkpoints" once the number of ranks had changed. The job went back, or used up its restarts.

**Cause.** A claim's holder was a digest of the job and the group's ranks. So the claim that the launchers keep between incarnations looked like a rival's.

**Fix.** The ranks are left out if the group is the whole job.

**Test.** `resize.ByHand`, which also sees a second job refused.
