# A cut between two ranks whose only common group had been destroyed evicted one

**Found by** a tester of the core.

**How it showed.** Six hosts made and destroyed three pairs, and then worked in two groups of three. Twelve seconds later a cut between the hosts of a former pair evicted one, and the job failed. That breaks Apart (P48) and P44.

**Cause.** The partners of a group's tree, and a halo object's neighbours, were watched for good. Only [the world's tree](world-recovery-ties-groups-together.md) was ever released.

**Fix.** A process counts the groups, halo objects and calls of `halyard_connect` that have named each rank. It releases one that nothing holds any more, once it has made a group smaller than the job.

**Tests.** `faults.apart_after_a_destroyed_group` and `faults.apart_after_a_destroyed_halo`.

**Cost.** For such a pair, a cut is answered from the first write that meets it.

**A cut just after the destruction** still evicted one of the two. A destruction sends a notice whose acknowledgement may be held for 40 ms, and data that meets a cut counts as a stall. `faults.apart_after_a_destroyed_group` at first cut
as soon as the ranks stepped, and failed 4 runs of 12 on busy cores. It now waits 1.5 s before the cut.

**Its fix.** In a process that has made a group smaller than the job, a destruction asks for those acknowledgements at once, and waits up to a second for them. `faults.cut_at_a_destruction` cuts as soon as all have returned. It lost a rank
in 5 runs of 5 before. A cut that comes while either rank still has the group is one between ranks that share a group.

**Its cost.** A round trip for each such destruction, or a second if a partner has paused.
