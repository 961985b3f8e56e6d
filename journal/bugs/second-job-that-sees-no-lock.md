# A second job got into a shared directory if it saw no lock

**Found by** the model that made [the first fix](claim-between-incarnations.md). There is no script.

**How it showed.** A second job got in while the first was restarting, if its machine had locks of its own, or the first member's host was lost. The first then restored the second's checkpoint, if it had `--checkpoint-dir` or had not saved.

**Cause.** One launcher kept the claim, and only by a lock. A restart could not tell a job that had come since from one that it had resumed.

**Fix.** Up to three launchers, far apart, keep it. Each locks a copy of the claim that names its kernel, and touches that by its path. That also covers ranks that are stopped while their launchers run.
If a second job gets in all the same, nothing of it is restored. A claim's number is now at least its run, so the first job knows which runs began after it came. With no checkpoint of its own it fails, and leaves the second running.

A model tester of that fix showed, in `lost-host-keeps-the-next-job-out-of-its-directory`, that a lost launcher then kept the next job out for 15 minutes.
So only a job's latest claim counts, and a launcher that has been without a lease for 3 s lets go.

**Test.** `checkpoint.SecondJobs`.

**Cost.** Under `--restarts`, a thread and a lock on three hosts for each object with a directory.

**What has no fix.** A job whose launchers are all lost or cut off, or are stopped with locks that cannot be seen, leaves just the files that a dead one does. A requeued job must be able to follow a dead one.
So the second goes on from the first's checkpoint, if it is the same work, and one of the two fails. `known_bug.checkpoint.SuspendedJob` shows it, and its control is a second job that sees the lock.
Two ways round that were weighed, and not built. Demanding an option to take a directory over would stop every requeued job on such a file system.
Calling the holder's launcher tells nothing: a stopped one cannot prove who it is, and a port that merely accepts may be any later process's, which would shut the directory for good.

Nor can a job tell that someone has renamed a folder above its directory: that is a user's own way to start afresh, or to put a backup in place. Another command's files are refused there as anywhere.

**Tried.** [Letting every claim stand whose lock cannot be seen](../trials/unseen-claims-stand.patch) made the expected failure pass. But no job could then follow a killed one without locks: `archive.OddFileSystems` and three `Submissions` tests failed.
