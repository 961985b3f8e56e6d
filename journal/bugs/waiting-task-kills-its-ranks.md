# A task that waited for room killed its healthy ranks

**Found by** model testers of 3db911ab, whose parts were the launcher and the tasks.

**How it showed.** `task-kills-healthy-ranks-that-rejoin`: ranks with `will_rejoin` were killed, and started again on the same hosts.

**Cause.** A task that waits has no placement, so its ranks seemed to have moved away.

**Fix.** They are kept unless the record gives their slots to another task, or their host leaves.

**Test.** `sick.WaitingTask`.

**Cost.** None. We suspected that `halyard_rejoin` would time out meanwhile. It does not, since its time counts from the placement, and the test now waits for longer than `HALYARD_STARTUP_TIMEOUT`.
