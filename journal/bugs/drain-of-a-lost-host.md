# `halyard drain` succeeded for a host that was lost before it had handed over

**Found by** a tester of the operator's tools.

**How it showed.** A host with a group's only files was cut off, or its launcher killed, just before the command or while it waited for a checkpoint. The command, on another host, said that the host was drained. The replacement got
`HALYARD_NO_CHECKPOINT`, and a later job without that machine began the group at step 0 (P117, P153).

**Cause.** The asking launcher took any change of the index's holder for the drain, unless the leaver had begun to hand over and had said that it was needed.

**Fix.** A host says already in accepting whether one of its groups may depend on it. If it has said so, or has not answered at all, and the index changes hands with no further word for 1.5 s, the command fails and says to keep the machine.

A tester of the fix found that the command then waited for a minute if it also reached the cut-off launcher itself, whose acceptance stood. The others' word now prevails, unless a hand-over has begun.

**Tests.** `moves.HostsLostBeforeTheyHandOver`. Two cases failed without the fix, and the third with its first version.

**Cost.** No message has a new field. A drain of a host that is lost before it answers now fails whatever the program keeps, and so does one of a lost host whose group ran there alone with a shared directory.
A host that is lost after it has accepted is not known to be needed for an earlier job's files that no rank has yet read.
