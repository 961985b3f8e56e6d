# A job that was suspended lost a rank when it ran again

**Found by** the project's own tests.

After Ctrl-Z and `fg`, a rank of a job over TCP said that it "was paused for too long". `debugging.Suspending` failed that way once. With a second Ctrl-Z within milliseconds of the first `fg`, on busy cores, one suspension in 60 did.

**Cause.** A process excludes itself if a peer reminds it of an acknowledgement while [its library has been blocked](blocked-library.md) for 1.6 s. The detector had seen the lock's holder asleep for an instant, just before the stop.
On waking it read a peer's reminder before it had looked at the lock again, and counted the whole suspension as blocked time. A pause of 1.5 s of one process could do the same.

Three more of the kind were found by reading, and then shown in the simulator:

- A thread that reported a frame from before the stop, over 0.4 s after it, set that peer's timeout back.
- A write that was on its way during a suspension of over 60 s counted as a stall of that length.
- Suspensions of under 0.6 s did not restart the timeouts, so a rank that never ran between them went silent.

**Fix.** Blocked time counts only from the end of the process's latest pause. After a suspension, nothing that is reported counts from before its end. `Suspension.*` shows each.

The test could fail in the same way for a reason of its own. The stopped launcher shared a process group with all the tests, and the kernel sends `SIGHUP` when such a group is orphaned, as when the shell that
started the tests exits. The harness now gives each command its own group.

**Cost.** None.
