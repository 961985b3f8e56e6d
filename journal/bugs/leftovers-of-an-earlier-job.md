# What was left of a job kept the next from starting

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `old-host-captures-next-job`: a host that had been cut off called the next job's hub, which took the old job to be running. `leftover-spare-blocks-next-job`: a spare that served the hub judged the new
hosts by the old job's placement.

**Cause.** Any holder counted as proof of a running job. A hub used its own launcher's placement, whichever job that was of.

**Fix.** A launcher says when it is cut off. If only such hosts have called, and no more than half, new launchers are not made their spares, and a full set of them starts a job after 3 s. A hub uses its launcher's placement
only for that launcher's job.

**Test.** `HubTest.AHostThatWasCutOffFromAnEarlierJobDoesNotKeepTheNextFromStarting`, `HubTest.ASpareThatServesTheHubDoesNotJudgeTheNextJobByItsOwnJobsPlacement`.

**Cost.** One more byte in a launcher's first message.
