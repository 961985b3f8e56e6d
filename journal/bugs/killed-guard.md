# Wrapped ranks outlived a launcher that was killed with its guard

**Found by** a model tester of 3db911ab, whose part was the launcher. Script: `wrapped-ranks-outlive-a-launcher-killed-with-its-guard`.

**How it showed.** Both got `SIGKILL` together, and ranks inside a script stepped on.

**Cause.** The kernel's death signal reaches only the script.

**Fix.** From `halyard_init` to `halyard_finalize`, a wrapped process has a thread that kills it when the launcher's socket closes.
A pipe with `F_SETSIG` would need no thread, and would cover the time after that too. It was not built: each rank would inherit one more descriptor, and the launcher keep one more.

**Test.** `launch.Signals`.

**Cost.** A sleeping thread and a descriptor in each wrapped rank.
