# Ranks that had resigned and never exited held the job

**Found by** a model tester of the fixes to 3db911ab, whose part was the clients. The script is `exception-beside-a-writer-thread-hangs-the-job`.

**How it showed.** One rank resigned at an exception, and the others at its failure. Each then waited for a thread, and the job hung.

**Cause.** The launcher left it to a resigned rank's exit status to explain.

**Fix.** If a rank that had heard of a failure is still there `HALYARD_GRACE` after it has resigned, the incarnation has failed.

**Test.** `launch.Resigned`.

**Cost.** None.
