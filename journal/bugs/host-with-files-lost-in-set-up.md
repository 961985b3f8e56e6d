# A resumed group starts afresh in silence if the host with its files is lost in the set-up

**Found by** a tester of the operator's tools.

**Open.** A job with local directories is resumed with its machines in other places. The machine that has one group's only files is lost, and replaced, before that group's first restore. The group starts at step 0 with
no warning (P88, P92, P156). The files stay on that disk, but a later job that has them prefers the newer run.

**Cause.** A listing asks the present holders of the indices, and warns only of those that are lost while it is under way. A holder that was replaced before is named nowhere, so finding nothing is taken for certain.

**Why it is open.** The machines that remain look just as they do in a fresh job that has lost a host, which must go on. Telling the two apart needs a new message, in which each launcher says at the start whose files it has.
That has not been tried. A warning alone would come for every new object of every job that has lost a host.

**Test.** `known_bug.host_with_files_lost_in_set_up`.

**What to do.** Share the directory, or keep the machines' order.
