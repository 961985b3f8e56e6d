# Wrapped programs got a signal twice, or no grace

**Found by** a model that read [the fix for other process groups](ranks-in-other-process-groups.md), and a model tester of it. Script: `wrapped-mpi-program-gets-no-grace-at-sigterm`.

**How it showed.** In a script, a program under `timeout` saw `SIGTERM` more than once. A wrapped program that had not joined was killed as soon as the signal had ended its shell.

**Cause.** The signal went to `timeout` too, which passed it on. Only a process that had joined was waited for.

**Fix.** Outside the rank's group, a signal goes only to the joined process and its descendants. When the launcher's signal ends a wrapper, the rest of its group has the grace.
If `timeout` is itself the rank, it shares the program's group and still repeats the signal, as it does at a terminal. Nothing shows whether a wrapper will do so.

**Test.** `launch.Signals`.

**Cost.** A script's background process that ignores the signal now holds the job for the grace.
