# A resumed group starts afresh, with only a warning, if the host with its files is lost in the set-up

**Found by** a tester of the operator's tools.

**Open until `d20d084`.** In part. A job with local directories is resumed with its machines in other places. The machine that has one group's only files is lost, and replaced, before that group's first restore. The group starts at step 0.
That was silent, and now has a warning, but the program still gets `HALYARD_ORIGIN_START` and no error (P88, P92, P156). The files stay on that disk, but a later job that has them prefers the newer run.

**Cause.** A listing asks the present holders of the indices, and warned only of those that were lost while it was under way. A holder that was replaced before was named nowhere, so finding nothing was taken for certain.

**What is done.** The answer to a listing names each index that has changed hands since the job began. A group whose first restore then finds nothing prints a warning that names them.

**Why the rest is open.** The machines that remain look just as they do in a fresh job that has lost a host, which must go on. Telling the two apart needs a new message, in which each launcher says at the start whose files it has.
That has not been built. It could rest only on the launcher's notes, which exist just for groups on one machine and for the same command in the same working directory, so the test below would still fail with it.

**Tests.** `moves.HostsLostInSetUp`, whose case for the warning failed without the change. What is left: `known_bug.host_with_files_lost_in_set_up`.

**Cost.** A job with nothing to resume gets the warning too, for each new object with a directory, once it has lost or drained a host. Groups on several machines that share their directory do not.
The launcher's answer to its own ranks is 400 bytes longer, so it and the library must be of one build. No message between machines has changed, nor the handshake's version.

**What to do.** Share the directory, or keep the machines' order. At the warning, stop the job. If the group has saved since, remove those new files before the job is started again with every machine.

**Removed** by the hosts' store, whose record lists every checkpoint and its holders. `moves.HostsLostInSetUp` is the test.
