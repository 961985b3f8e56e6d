# A script's next program joins the others' earlier job

**Found by** a model that read the code of 3db911ab. A model tester's script is `kill-before-init-mixes-two-programs-of-a-script`.

**How it showed.** In `./a; ./b`, one rank's `a` was killed before its `halyard_init`. Its `b` then joined the other ranks' `a`.

**Cause.** The launcher never heard of that `a`, and the script ignores its status.

**Fix.** A wrapped process sends its launcher a pidfd as it loads the library. If a signal other than `SIGPIPE` ends it before the rank's next program joins, the rank has failed.

A model tester of that fix showed, in `pool-before-init-fails-the-rank`, that a pool's workers failed their rank. So a child that has not called `exec` reports nothing.

**Tests.** `launch.BeforeInit`, and a case of `checkpoint.UnderTools`.

**Cost.** A script cannot itself kill such a program, as with `timeout`, and then run one that joins. Before Linux 6.15, one that ends by `_exit` or `exec` counts as killed.

**Second fix.** A program that dies before it loads the library, as Python may before `import halyard`, is known only to the script. So `halyard_init` now [refuses ranks whose programs differ](../one-program.md),
and with `--restarts` the script starts again. The test is `launch.OneProgram`.

**What has no fix.** In `./a x; ./a y` the mixed ranks make the very calls of a right job that gives each rank its own arguments. With one rank on each host, `old/a; new/a` is likewise just a program that each host has built for itself.

**Third fix.** That rank has run one program too few, so in the end the others wait for it in vain. The job used to restart then, from what the mixture had saved and printed, and end with status 0.
Now that failure is final, if the waiting program could have been let into the job before it, or waits inside MPI and has not yet said what it is. `launch.RunTwice` failed without this.

**Cost.** In `./a x; ./a y; true`, a second run that dies before it loads the library ends the job too, since the launcher sees the very same. With `&&` both deaths restart it.

A second failure during the mixed run still restarts the job, but not to a status of 0. Either [the restart refuses the mixed checkpoint](two-programs-in-one-checkpoint.md), or the second run is refused for having an object like the first's. Both were run by hand. Unlike objects cannot be made together.
A later job can resume the mixed checkpoint from a disk, if the user disregards the message.
A library preloaded into the shell could see the death itself. It was not built, since it would enter every wrapper of every job, and still miss static shells and containers.

**Fourth fix.** The launcher can see that death without entering the shell. Every 0.25 s it opens a pidfd for the children of each rank that is in no job. If one is killed, and a program of the same name then joins, the rank has failed, and nothing is mixed.
A killed program of another name fails nothing, since a script may kill its helpers, and `halyard_init` refuses that mixture anyway. A case of `checkpoint.OwnRestarts` printed a sum of both runs before. It costs one read of `/proc` for each such process, for up to 128 ranks in each look.

**Open.** The look misses a run that dies within 0.25 s, and any on a kernel before 6.15, which keeps no status. A run that exits with an error may be a script's test, and so is not counted. `known_bug.mixed_runs` shows the first.
