# A Python rank's `sys.exit(3)` is reported as a healthy rank's status 1

A model found it, testing 37323776.

**How it shows.** Rank 1 calls `sys.exit(3)` outside `checkpoint.run`, and the others come to any collective call (barrier, allreduce, a grid's commit, the loop). They get `Mismatch` ("rank 1 called halyard_finalize"), and the launcher says "rank 0 exited with status 1". The job ends with 1. By reading, a restart then counts the failure against the healthy rank's host.

**How often.** Every run. `os._exit(3)` gives 3 and rank 1.

**Cause.** bindings/python/at_exit.c `finalize` enters `halyard_finalize` for 2 s even with an error status. That breaks the others' call at once, and they exit first.

**Fix.** That finalize now fails at the mismatch, so the rank exits without having finalized. The others hear of that while they finalize, and their errors count as its consequences.

**Cost.** With `--restarts` such a job restarts, as after `os._exit(3)`, where it used to end. Ranks that all exit with an error still finalize, and are not restarted.

**Test.** [`python-error-exit-blames-another-rank`](../../tests/open/languages/python-error-exit-blames-another-rank.py).
