# An error named a rank that lived on

**Found by** the review of `1ca4a8b`, which wrote the script.

**Open until `d20d084`.** In part: an unconfirmed error can still carry a healthy rank's number, and no answer that comes in time can do better.

A host that had gone mute evicted a peer, told its own programs, and nobody else ever heard (`error-names-healthy-rank`, `error-names-a-healthy-rank`, K68). A side that lost its majority in the second before it
found a rank silent did the same. So did an eviction on a congested network, or in a job of over eight hosts.

**Cause.** A verdict is one observer's opinion until a majority has it, but programs were told it as a fact.

**Fix.** A program is told that a remote rank went silent, or was evicted, only when a majority of the hosts is known to have that verdict, so that whichever side goes on has it too.
Processes gossip a bitmap of those hosts. If nobody acknowledges an eviction in 0.3 s,
the process that decided it excludes itself, and so do those that it told. In every other case the answer comes in time with a new cause, `HALYARD_CAUSE_UNCONFIRMED`: either that rank or the caller is out of the job.
So such an error can still carry the number of a rank that lives on, but does not say that it has failed, and its caller then leaves the job. The rank is fenced as for any other cause. Launchers act only on the confirmed verdict.

**Why a new cause.** Rank A has not heard X for 2.3 s, nor the rest of the job for 1 s. Either X has died and the rest have paused, or X has paused and A is cut off. The answer is due before A can know. "X has failed" is false in the
second case. Excluding A ends a job of three or four hosts in the first, on one loss and one short pause.

**Tests.** `UnheardVerdict.*`, `Unconfirmed.*`, and `audit.Blame` on real processes. In 12,000 simulated pairs of faults a live rank was named in 32 before. `known_bug.error_names_a_healthy_rank` shows what is left.

**Cost.** A verdict is told up to 0.3 s later, but a silent rank's no later than 2.66 s into the silence. On a congested network nothing is held back, so the first error there is usually unconfirmed. If an eviction's round trip
takes over 0.3 s, or a needed host pauses just then, the cut costs both of its ends.

The bitmap made the datagrams version 5. In the simulator, with 4,000 ranks on 1,000 hosts, the loss of one host is told 12 ms later on average than with the first fix, and that of a hundred 69 ms later. The last rank
is told under 10 ms later. Each process sends 9 to 13% more datagrams in those 3 s.

**The first fix was not enough.** In a job of over eight hosts it let a process's observers stand for the majority, and a process that was cut off together with them was still misled. In 1,350 simulated cuts
that were aimed at this, 197 named a live rank, and none does now. `Unconfirmed.ARankThatIsCutOffWithAllItsObservers*` shows it. The heartbeat vector would have been slower than the bitmap, and shows only who is in touch, not who has the verdict.

**No other rank could be named.** Of the two cases above, the right error in the first is that X went silent. In the second it is `HALYARD_CAUSE_NO_MAJORITY`, which names a healthy rank that the caller has lost, and X is one.
So the rank's number is right in both, and the cause says that it is one or the other. An error with no rank would say less, and on a congested network most first errors would have none. Only excluding the caller makes a single cause true,
and `Unconfirmed.ASmallJobIsAnsweredInTimeAndOutlivesOneLossAndOnePause` is the job that this would end.

**The error stayed in doubt for good,** as a developer found by reading: the agent dropped the confirmed verdict, so a program that called again, or failed to recover, was still told "or else the rank that reports this is cut off".
Now later errors give the true cause (`Error.GivesTheTrueCauseOnceAVerdictIsConfirmed`), at no cost. In the other case they already said that the caller is out. `halyard_last_error` could wait for the outcome, but a program reads it
before it acts, so that would be a late answer by another name.

**A cut that healed just as an answer fell due** made the caller name a healthy rank that it had yet to hear again, and then leave (seeds `104007850` and `104138098`, which are tests). A caller that was without a majority for 2 s
until the last 0.5 s now leaves at once, with `HALYARD_CAUSE_NO_MAJORITY`. In 8,000 such cuts with 10% loss, four named a healthy rank before and none does now, and as many jobs lost a rank.

In seed `8027366`, an even split on a cold network, a rank that had lost its majority named one on its own side. It now names one that an observer has reported.

**Closed** as a [limit](../../docs/semantics.md#conditions), and its expected failure has gone. The error names the peer that the caller has lost.
