# A wrapper hid a failure after finalize

**Found by** a model tester of 3db911ab, whose part was the launcher. Scripts: `wrapper-hides-a-failure-after-finalize`, `kill-in-a-scripts-second-program-ends-the-job`.

**How it showed.** Under `./solve | tee log`, a rank that was killed while it wrote its result gave status 0. In `prepare && solve`, a kill of `solve` before its `halyard_init` ended the job with restarts left.

**Cause.** The launcher forgot a wrapped process when it finalized. And it judged the second program by what the first had said.

**Fix.** It follows the process to its exit, and prefers the kernel's account to the process's own, since one that has called `exit` can still be killed as it flushes. A kill restarts the job. An error ends it, once the script has run to its end.
A script's status of 128 and a signal counts as a kill, unless the latest program exited with just that.

**Test.** `launch.AfterFinalize`.

**Cost.** A script can no longer forgive a program's error after `halyard_finalize`. Before Linux 6.15, a wrapped program that ends by `_exit(0)` or `exec` after finalizing can count as dead, [as it can without](wrapped-quick-exit.md).
