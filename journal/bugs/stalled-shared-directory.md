# One host's stalled mount of the shared directory hung the job

**Found by** a model tester of the fixes to 3db911ab, whose part was the tools. The script is `stalled-shared-directory-on-one-host-hangs-the-job`.

**How it showed.** Every rank waited for as long as that mount did, with no word.

**Cause.** Only a launcher's own disk was watched.

**Fix.** A member that has long waited for the others says so. One whose disk has not got on for `HALYARD_STARTUP_TIMEOUT`, and that hears this, tells its launcher. That counts as a cut of its host: the job restarts, and the ranks move.
A directory that answers nobody is still waited for, and so is any in a job that has no restarts or no other host. Large files go in pieces of 32 MiB, each sent on to the disk, so that a slow disk shows its progress.

A model tester of that fix showed, in `outage-of-the-whole-file-system-uses-up-restarts`, that member 0 was blamed for an outage of all, since it often works there alone.
So a member that waits must first write a small file there itself, promptly.

**Test.** `checkpoint.StalledMount`.

**Cost.** A rank that is killed in that write leaves a file `probe-*` of one byte. With no spare it takes two restarts. A host whose disk takes under about 1 MiB a second can pass for stalled.
