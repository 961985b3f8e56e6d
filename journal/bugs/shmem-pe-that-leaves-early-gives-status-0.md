# A PE that leaves early with 0 is reported as failed to the others, yet the job ends with 0

A model found it, testing 37323776.

**How it shows.** PE 1 returns 0 from `main` early. The others' barrier fails, `shmemx_failed_pe()` is 1, they go on for 3 s and call `shmem_finalize`. Status 0, no message, and no restart under `--restarts 1`. `_exit(0)` does the same. In the default mode, or if the PE exits with 1, the job fails.

**How often.** Every run (12 of 12, with and without `--restarts`).

**Cause (read).** src/shmem/exit.cc `leave_job` returns at `HALYARD_TIMED_OUT` ("it is for the later PEs to fail"), but those drop `HALYARD_PEER_FAILED` ("the launcher reports any other failure of a peer's"). tools/launcher/world/fault_finder.cc blames an early exit with 0 only as the cause of another rank's bad status.

**Fix.** A PE that has been told of another's failure does not exit with 0. It says so after its exit handlers, and the launcher then blames the PE that had left. One that ends by `_exit(0)` is not seen.

**Test.** [`shmem-pe-that-leaves-early-gives-status-0`](../../tests/open/languages/shmem-pe-that-leaves-early-gives-status-0.py).
