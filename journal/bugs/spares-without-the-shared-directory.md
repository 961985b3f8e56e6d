# A job on a shared directory did not ask the spares that it had gone on to

**Found by** a tester of operations.

**How it showed.** Three hosts shared the directory, and their spares had disks of their own at that path. The hosts crashed in turn, and the job went on to step 1,450. Started again with every machine, it resumed from step 700 with no warning.
If the hosts had been drained, it was told to add the machines that it already had.

**Cause.** Members on several machines that shared a directory asked no other machine, and did not look whether each member had a file.

**Fix.** A group leaves a shared directory one member after another, so its newest checkpoint there lacks a file, or has notes that it went on elsewhere. A new job that finds that, or cannot restore it, now asks every machine, as it does with local disks.
If the spares are absent it gives the same warning or error.

The same tester saw that files of an older format on a spare were passed over in silence. A group that finds nothing else now warns of them. It is no error, since a spare's disk may hold anything.

**Tests.** `checkpoint.SparesWithoutTheSharedDirectory`, and the second case of `checkpoint.OlderFormat`. All failed without the fixes.

**Cost.** With a damaged checkpoint in a shared directory, a new job first waits for the other hosts' answers. One whose shared directory is empty, or ends with a whole checkpoint, still asks nobody, since every host would list the same files for every group.
