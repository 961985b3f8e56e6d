# A launcher that was built with ThreadSanitizer stopped hearing signals, and never exited

**Found by** CI, where `checkpoint.EveryLauncherSignalled` failed once.

**How it showed.** A launcher got SIGCHLD for a stopped rank, and SIGTERM at almost the same moment. It began to drain, but still counted its rank as running 240 s later.
Pairs of harmless signals brought that about in 11 of 29 runs: `/proc` showed every signal blocked, SIGCHLD pending, and the rank a zombie. Other builds never showed it.
The run in CI left no such evidence, so that it had this cause is an inference from its output.

**Cause.** ThreadSanitizer puts a handler off until the next atomic operation or intercepted call, and blocks every signal while it runs it. It keeps the old mask in one place for each thread.
The launcher's handler had an atomic operation and a `write`, so a second signal's handler could nest in it, and the mask that was put back was the full one. LLVM mended this in its pull request 138599, which GCC 12 lacks.

**Fix.** The handler is not instrumented, and writes through `syscall`. It touches nothing but two atomics and `errno`, so no race is hidden.

**Test.** `launch.CloseSignals`, in a build with ThreadSanitizer. It is a race: without the fix it failed in 2 of 5 runs. The pairs above hung none of 60 launchers with it. `checkpoint.EveryLauncherSignalled` is unchanged.

**Cost.** None.
