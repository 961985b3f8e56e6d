# Every rank ran twice

**Found by** the review of `1ca4a8b`, which wrote the script.

**How it showed.** `second-job-at-the-rendezvous`: a job had moved to spares, its first hosts came back together, and they met before it had called the new hub.
`sbatch-runs-the-job-twice`: with two nodes and one spare the script gave `--hosts 1`, which makes each task a job.

**Cause.** A new hub began a job the moment that it had every index, and the running job called only once a second.

**Fix.** The coordinators call a vacant rendezvous ten times a second, and a hub with `--restarts` waits 0.5 s before it begins a job. No wait is long enough [behind a cut](two-jobs-behind-a-cut.md), so there is a second
line: a hub that the hosts of most of an earlier, running job's ranks call ends the job that it began. Until then the checkpoint directory's lock keeps the two apart. The script leaves the other nodes idle.

Waiting 10 s, which covers every retransmitted SYN, was rejected: every job would pay it.

**Test.** `HubTest.HostsThatReturnTogetherLeaveARunningJobTimeToCall`, `HubTest.AJobIsEndedIfMostHostsOfAnEarlierOneCallAfterItHasBegun`, and `launch.BatchScript`.

**Cost.** A job on several hosts with `--restarts` starts up to 0.5 s later.
