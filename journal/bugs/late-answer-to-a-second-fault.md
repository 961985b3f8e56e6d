# A process that only waited was answered late after a second fault

**Found by:** not recorded.

A host was lost or cut off, and within 2 s the job was partitioned, or another host paused. Calls were answered 3.1 to 4.7 s after the first fault.

**Cause.** Every answer waited for a verdict or for the loss of the majority, and the second fault started both clocks again. A verdict needs a majority that has been heard 1.4 s into the silence. And a host that joins the side
that is cut off brings newer word of the majority with it. A process with data on its way has a stall to go by, but one that only waits had nothing.

**Fix.** After 2.76 s a call is answered without a verdict, with `HALYARD_CAUSE_UNCONFIRMED`. That needs direct evidence: a data peer that has left eight requests unanswered, or a suspect that nobody has heard while the
process's own observers leave it no majority. The process fences that peer and tells nobody. If it hears the peer again, or no verdict has come 2.5 s later, it excludes itself. So a process that is cut off harms nobody else, and one whose
majority had only paused stays. A job of three or four hosts now outlives a loss and a pause of 1.5 s that begins 1.1 s or more after it.

**Tests.** `EarlyAnswer.*`, `Unconfirmed.ASmallJobIsAnsweredInTimeAndOutlivesOneLossAndOnePause`. Of 12,000 simulated pairs of faults, 120 were answered late before, and 3 after. [Some cases remain](late-answer-after-a-cut-in-a-pause.md).

**Cost.** A process that misses a data peer for 2.76 s through two short faults in a row is lost, where it might have survived.
