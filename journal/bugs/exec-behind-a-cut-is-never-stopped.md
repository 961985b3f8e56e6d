# A cut-off rank that calls `exec` is never stopped

**Open.** A model found it, testing 4b7de4a9. No fix has been tried.

**How it shows.** A host's only rank is cut off, and then calls exec without halyard_finalize. What it has become writes beside the new rank for as long as it was watched (22 s). Not tried: the exec after shmem_finalize, which docs/finer-rules.md allows.

**How often.** 4 of 4; CONTROL=1 (no exec) passes. 0.3.0 has it too (1 of 1).

**Cause (inferred).** exec ends the detector with no report, and the launcher still counts the rank as watched. It is the same mistake as in resigned-rank-outlives-a-cut and blocked-lock-keeps-a-cut-off-rank-running: "watched" means only that no bad news has come. One cure for these and for fg-continues-ranks-that-were-given-up: each detector stores its may_act_until in shared memory, and past the launcher's lease the launcher and its guard kill at that time.

**Test.** [`exec-behind-a-cut-is-never-stopped`](../../tests/open/shapes/exec-behind-a-cut-is-never-stopped.py), which is expected to fail.
