# Restarts stayed on a host where they kept failing

**Found by** model testers of 3db911ab, whose parts were the launcher and the tasks.

**How it showed.** `spare-that-fails-after-init-ends-a-healthy-job` and `spare-that-hangs-in-start-up-ends-the-job`: one bad spare used up every restart. A lead said that a task bounces between two broken hosts until it is given up.

**Cause.** A host was blamed only if no rank had come through `halyard_init`. When its ranks hung before that, the exits of those that had waited were taken for the cause. A task avoided only the host of its latest failure.

**Fix.** The record lists where a world's restarts have failed with nothing saved. A host yields after two, or before the last restart, and a task avoids them all while the pool has room. Ranks that time out in `halyard_init` are not at fault: the host that has not arrived is.
A first version sent a program that fails anywhere from host to host until all its ranks were on one. Now a rank that fails as a guest too clears the hosts before it.

**Test.** `sick.UnfitSpares`, and `FailedStarts.*` in `record_rules`.

**Cost.** A good host can lose its ranks to a program that fails twice by itself.
