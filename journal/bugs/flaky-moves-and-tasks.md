# Tests of moves and of tasks took a process for another incarnation's

**Found by** the project's own tests.

**How it showed.** `moves.LastRanksInMoves` failed in two runs of three under the thread sanitizer on full cores, and `tasks.campaign` in one.

**Cause.** Both faults were the tests'. The first waited for the spare's new process and then killed the other host's, which might not have started.
In the second a host was paused just as it started a process. That left its first mark on waking, after its successor's, so the judge took it for the task's last.

**Fix.** The first waits for both processes. The judge passes over a mark that is made as its machine wakes, unless that process is let into a job.
The tests with spares now also wait until those have joined, which they had taken for granted once the job stepped.

**Tried.** Random delays of up to 0.3 s in the launchers' system calls and in the harness showed neither in 287 tests. Full cores under the sanitizer showed both in 182.

**Cost.** None.

`spares.Draining` once found two holders of one index. The drained launcher says that it has gone only as it exits, and it may linger to serve rank 0's input. The tests now wait for it to exit, with 0, before they judge the placement.
