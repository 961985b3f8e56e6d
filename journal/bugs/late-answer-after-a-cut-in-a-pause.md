# A call that two faults hold up in turn is answered late

**Found by** the outside check of the promises.

**Open.** A partition heals before its verdicts and gives way to another, or a pause to a partition. A call that both hold up is answered up to 3 s after the second began, and so up to 6 s after the first. No link is full, and no data is wrong.

**Fixed** where the same peer stays silent throughout: [the call is answered without a verdict](late-answer-to-a-second-fault.md).

That answer was withheld for 10 s after any sign of congestion, and a cut that heals gives one. So a job that had just come through one cut was answered late in the next. It is now withheld only if such a sign came
within 1.5 s of the silence's start, as a stall's verdict is. `EarlyAnswer.ComesInTimeAFewSecondsAfterAnEarlierCutHasHealed` shows it.

**Why the rest stays.** A silence that begins within 1.5 s of such a sign [may be a full link and a short pause](late-answers-behind-a-full-link.md). Before the last fix, 3 of 191 random trials of
`tests/audit/run_ring.py cuts` were late, at 3.2 to 3.9 s. In two of them an earlier cut had healed under 1 s before, which that fix does not help.

Or say that a barrier waits for rank X, which is cut off for 1.5 s, and that rank Y is cut off just before X returns. At 3 s, X is back and Y has been silent for 1.5 s. Each is then just like a pause that must
evict nobody, and the barrier may yet complete. So no answer at 3 s can be right. A process that neither waits for a silent peer itself nor has lost its own observers likewise waits for the verdict.

**Two attempts.** A process timed the whole period in which some data peer was silent, and at 2.76 s gave [the early answer](late-answer-to-a-second-fault.md) about whichever was silent then. In the second attempt it did so only if the first
silence had outlasted a short pause. Five simulated hosts exchanged data. One was paused or cut off, and another from about 0.1 s before the first came back. Each case was run 40 times.

| The first host | The second | As it is | First attempt | Second attempt |
|---|---|---|---|---|
| pauses, or is cut off, for 1.5 s | is cut off | answered by 3.8 s | by 2.83 s | by 3.8 s |
| is cut off for 1.9 s | is cut off | answered by 4.2 s | by 2.83 s | by 2.83 s |
| pauses, or is cut off, for 1.5 s | pauses for 1.5 s | nobody is lost | **three of five are lost,** in every run | nobody is lost |
| is cut off for 1.9 s | pauses for 1.5 s | nobody is lost | **the same** | **the same** |

Wherever the answer came in time, the run that looks the same until then lost every rank that had been waiting, since each had fenced a peer that came back. That is the worse bug, so neither was kept. Evicting the second host
in their place would evict a rank for one pause of 1.5 s (P40). The answer that does come is within 3 s of the only fault that lasts.

`known_bug.late_answer_to_a_save` shows it on real processes: a save that two cuts hold up in turn is answered after 3.5 s.

It is also listed as a [limit](../../docs/semantics.md#conditions): the 3 s count from the fault that lasts.
