# A group began again at step 0, though the spare with its files had been started first

**Found by** a tester of the operator's tools.

**How it showed.** A job with local directories was started again, with one of its machines as a spare, which was started 4 s before the hosts. In 2 of 30 runs the group whose files it had began at step 0, with no warning.

**Cause.** A spare that waits for the rendezvous calls once a second. The job begins half a second after the rendezvous opens, and the search for files gave spares 0.4 s. [The longer wait](files-on-absent-machines.md) needs some sign of a checkpoint.

**Fix.** Until 2 s after the hosts have met, a search that has found no file goes on.

**Test.** In `checkpoint.OtherMachines`, `test_no_job_starts_afresh_before_a_spare_that_was_started_first_could_have_called`. It holds only the wait, since a test with a late spare would depend on the machine's speed. The tester's cases resumed in 11 of 11 runs.

**Cost.** A job on several hosts with `--restarts` and an empty directory makes its first step up to 1.6 s later.

**What is left.** A spare whose call comes later still, as when its packets were dropped for seconds, is [an absent machine](files-on-absent-machines.md).
