# A rank's own child made its host look slow

**Found by** a model tester of the fixes that followed 3db911ab, whose part was the core.

**How it showed.** `slow-hosts`: a rank that did its extra work in a child process was moved to a spare, which gained nothing.

**Cause.** The meter counted only the ranks' threads as the job's, so the child was another program that took their core.

**Fix.** The processor time of the ranks' descendants counts as the job's own. A helper that detaches itself from its parent still counts as another program.

**Test.** `SlowHostPolicy.LeavesAHostWhoseRanksHaveStartedTheOtherProgram`, and `Proc.AChildsProcessorTimeCountsBeforeAndAfterItIsReaped`.

**Cost.** The launcher reads one more file of `/proc` for each thread in each window.
