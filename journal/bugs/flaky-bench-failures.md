# `bench.Failures` counted the harness's own delay as a late answer

**Found by** the project's own tests.

**How it showed.** It failed twice on a loaded machine.

**Cause.** It started the 3 s, then searched `/proc` for the rank, and only then sent the signal.

**Fix.** `Job.kill` and `Job.pause` return the time just before the signal, and the 3 s count from that. The limit and the faults are the same.

**Cost.** None.
