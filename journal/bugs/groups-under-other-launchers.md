# Under other launchers, groups that came back on each other's machines began again in silence

**Found by** a tester of the clients.

**How it showed.** Two shots of `halyard-seismic` ran under `mpirun`, with a directory on each machine's own disk. The same command, with the machines in another order, began both at step 0, with status 0.

**Cause.** Other machines' files are read through `halyard run`. With no such launcher the list of them was empty, as if every machine had been asked.

**Fix, in part.** The group is told. Each rank leaves a note on its disk. A group that finds nothing is refused if one of its ranks is new to a disk which has a checkpoint of the same command, and the note of a rank that now runs outside
the group's machines. Another group's files alone would not show that: it may share the machine or the directory, and have saved first.
A tester of the fixes showed that this missed a machine which had only gained ranks. So a note also has a digest of the ranks on its machine, and one that differs counts too.

**Open.** In part: the group does not resume. A rank of another group would have to serve the files, but it may have ended, or not yet have named its directory, and no group may wait for another. That needs a process
that outlives the ranks, which is what `halyard run` is. [Known defects](../../docs/semantics.md#known-defects) lists the cases in which the notes show nothing.

**Tests.** `launch.Reordered`, and the known bug `groups_under_other_launchers`.

**Cost.** An empty file for each rank and command, under other launchers only. The same command is refused on reordered machines even if its groups have new work; the message says how to go on.
