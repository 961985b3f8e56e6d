# A rank that was stopped before the ranks had met was never replaced

**Found by** a tester of the clients.

**How it showed.** A Python rank was stopped during its imports. The others timed out in `halyard_init` and were replaced, until the restarts were gone, and the last line blamed one of them.

**Cause.** The launcher's own limit on a stop applied only once it had the table of ranks.

**Fix.** With `--restarts` it applies from the start, except to ranks that use MPI, which cannot be replaced. A tester of this fix found that exception.

**Test.** In `launch.Restarting`, `test_a_rank_that_is_paused_before_the_ranks_have_met_is_replaced`.

**Cost.** A stop of over 3.5 s before the init now uses a restart, as one after it does, so a job in which more ranks are stopped than it has restarts fails. With `--restarts`, a program that stops itself at its start for a debugger needs `HALYARD_FAILURE_TIMEOUT=off`, as one that stops later does.
