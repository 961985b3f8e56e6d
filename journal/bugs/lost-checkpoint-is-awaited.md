# A lost checkpoint was awaited at every restart

**Found by** a model tester, with `lost-checkpoint-is-awaited-at-every-restart`.

**How it showed.** Seven hosts lost three, one more than the checkpoint survives. The ranks waited 60 s for those, got `HALYARD_NO_CHECKPOINT` and exited. The job restarted, and waited again: 370 s in all.

**Cause.** To the planner that exit was like any other.

**Fix.** A store that has waited in vain for holders that have left the job says so in its report, and the planner then ends the job at its next failure. The word is withdrawn when the ranks go on, afresh or from a directory,
or when a host joins. Holders that are members and merely silent do not count, since a restart elsewhere may reach them.

Nor is it given to ranks whose shared directory has an older checkpoint. A review found that a failure while they read that, which can take minutes, would have ended the job.

Having the rank forbid a restart was simpler, but a program may go on after that error, and fail later for another reason.

**Cost.** Hosts that come back after `HALYARD_STARTUP_TIMEOUT` no longer get a further try. Raise that to wait longer.

**Test.** `AbsentDisks.ACheckpointThatIsLostForGood...` in `store_simulation`.
