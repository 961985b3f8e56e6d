# A job and its twin could both save to one directory

**Found by** reading what [a second job behind a cut](two-jobs-behind-a-cut.md) can do. It cannot be told from a first launch, with or without `--allow-missing`.

**How it showed.** A claim is on one object. A twin that was in an earlier loop than the first job, or in other tasks, saved and removed checkpoints beside it, and neither said a word.
One that got in between two incarnations was put out again, but the first job did not say that it had been there.

**Fix.** While an object is open, its first member locks a byte of the directory's `lock-UID`. The range stands for the rendezvous and the command, and the byte for the job.
Another job's lock in that range refuses an opening, and a commit, before which nothing committed is removed. A job that has used its object before a restart gives way only to another such, and then neither saves.
A job that finds an intruder's checkpoint now warns.

| Option | Why not |
|---|---|
| One job for each directory, or for each command | An array of jobs may share both, and take its names from the environment. |
| Lock the directory itself | NFS keeps such a lock on the client. |
| A file for each launch | They would pile up, and a locked file cannot be removed safely. |

**What is left.** Where locks are not seen from other machines, the two notice each other only at the same object, by its touched claim. `--checkpoint-dir` has always had a lock for each launcher.

**Tests.** `Twins.*` and `spares.TwinInADirectory`.

**Cost.** An empty file, a descriptor for each object, and four lock queries for each save by one rank.

**Weighed for that (K35), and not tested.** Each open object could touch a file that names the launch and the job, which a newcomer would watch as it does a claim. Every opening would then make, list and remove a file,
and a job that follows a killed one would wait 4 s more. What it would prevent is small: a twin removes only ancestors of its own later saves.
