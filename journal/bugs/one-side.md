# Both sides of a cut ran on

**Found by** the review of `1ca4a8b`, which wrote the script.

A minority that was cut off in two stages became a majority, ran on beside its replacements, and deleted their checkpoints (`split-brain-by-spreading-cut`).
Two crashes and a cut did the same (`split-brain`).

**Cause.** Each process took its majority from a count that its own verdicts shrank and its own admissions grew.

**Fix.** A process leaves the count, and is replaced, only when it has stopped: it exited, said that it is out, or its lease ran out. A replacement has no vote until every process that still acts
knows of it. [The manual](../membership-heartbeat-vector.md#one-side) has the rules. Say that sides A and B each count a majority. Each counts the other's voters against itself, since those are known to it and have not
stopped. So A > B and B > A. A joiner also no longer starts a job by itself unless every other joiner is still asking to be let in.

**Tests.** `OneSide.*`; `faults.cut_in_stages` on real processes; `membership_splits`, of whose 450 seeds the old code broke 132; and `sim/one_side.h`, which judges every step of every simulated run.
`Quorum.IsNeverOnBothSidesOfACut` goes through every history of each rank, and every belief of each side, for two to five hosts. It covers the count. The lease's timing, and the vote that an exit keeps, are covered by seeds only.

On real processes, 30 cuts in two stages on 3, 5 and 35 hosts never left two sides. [Some left none](healthy-end-is-evicted.md).

**Cost.**

| | Before | Now |
|---|---|---|
| A lost host's ranks are admitted, after the loss | about 2.6 s | about 3.3 s; later if further hosts are lost meanwhile |
| A paused rank that is replaced, or that holds up another's replacement | 2.3 s | its exit, or 3.3 s |
| Answers | | the same, but an eviction is told one round trip later |
| Datagrams, now version 4 | | 12 bytes more; in an alert two bytes for each host and not one, so two datagrams from about 600 hosts; the alert lasts 1 s longer |
| Two losses that together are half of the job | survived if 2.3 s apart | survived if 3.3 s apart |
| A host is lost while replacements join | they voted | they do not, so one voter of three is no majority |
| Every survivor exits before a lost host's lease has run out | a replacement could carry on | the job ends |

**Other designs.** A count that shrinks on a majority's acknowledgement needs a lease as well, and one that can only start at the verdict: 2.6 s more for each takeover. Proving silence instead overlaps the lease with the
2.3 s. A fixed count would have ended jobs that dwindle. With exits counted on neither side, programs that exit on a verdict took the survivors' majority with them; hence the vote that they keep.

**Mistakes that the seeds found.** A new joiner proved a lease to have run out, and counted exits as votes, from a heartbeat vector that was still empty. Both now need a time of listening.
A process that took the job to be still starting kept its lease from its observers, though it had met the majority and lost it (`splits 401071`).
A launcher announced a deposed process that still lived as having exited; it now evicts it. Two joiners whose ranks had rivals answered each other's requests without end.

**Assumed.** Clocks run at the same rate, and [some clock](pause-that-stops-the-clock.md) goes on while a machine is paused. Processes of one machine can send each other datagrams. With no alert, a process more than two hops inside a cut-off side learns of it from the alert, so a
cut that follows that alert hop by hop, within a second each time, can make it stop late. It never gains a majority.
