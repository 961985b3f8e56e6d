# The launcher mixed up a script's programs

**Found by** a model tester of [the fix for wrappers](failure-after-finalize-in-a-wrapper.md), and a model that read it. Scripts: `next-program-hides-a-death-after-finalize`, `two-programs-in-containers-are-taken-for-one`.

**How it showed.** A program that had finalized was killed while the script's next one ran, and the status was 0. Of two programs in turn, each in a container, the second was refused.

**Cause.** The launcher followed one process for each rank, and knew it by the id that it gave itself.

**Fix.** It keeps a pidfd for each earlier program that still runs, and judges it too. The kernel says who sent each report.

**Test.** `launch.AfterFinalize` and `launch.Families`.

**Cost.** A script must wait for every program that has joined, or the job fails.
