# A wrapped rank that called `_exit(0)` counted as dead

**Found by** the developers, who had listed it by `1ca4a8b`.

**Closed** as [a stated limit](../../docs/semantics.md#conditions): an exit without finalizing may count as a failure. Only before Linux 6.15.

**How it showed.** K44: the job failed with "died without finalizing".

**Cause.** The launcher learnt such a rank's status only from its exit handler, which `_exit` skips.

**Fix.** It asks the kernel: `/proc` has the status until the wrapper reaps the rank, and from Linux 6.15 the pidfd has it afterwards. On an older kernel nothing keeps it once the wrapper has, and the rank still counts as dead, which is the safe side.

**An attempt that failed.** The kernel's process connector reports each thread's exit status, reaped or not. A trial program gave 0 if the main thread's report was 0 and no other was a failure. It was right for 10,000 processes that
called `_exit(0)` and for 10,000 that were killed. But the last report can come after the process has been reaped: of 10,000 that were killed after their main thread had ended, it took 2 for successes. It is also refused in a network namespace,
and so in most containers. A wrong 0 is worse than a wrong 1, so it was not built in.

**Not tried.** Defining `_exit` in the library would miss a program that loads it at run time, as Python does. Tracing the rank would keep debuggers out.

**Test.** `launch.Statuses`: `test_a_wrapped_rank_that_calls_underscore_exit_with_0_has_not_died`.
