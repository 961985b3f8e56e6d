# A second `halyard drain` of a cut-off host waits for it

**Found by** a tester of the fixes.

**Open until `d20d084`.** The launchers share a machine, the command has no `--pid`, and there is no spare. A drain of a host that has just been cut off [fails, as it should](drain-of-a-lost-host.md). The same command again says that the host
will move its ranks, and still waits after 25 s (P117). No data is lost.

**Cause.** By reading, the cut-off launcher repeats its acceptance, which hides the others' answer that nobody holds the index.

**Why it is open.** Letting that answer prevail could fail a repeated command whose index a good drain has just left. It has not been tried.

**Test.** `known_bug.second_drain_of_a_cut_off_host`.

**What to do.** Name a launcher that is in the job, with `--pid`.

**Removed** by [restarting every rank](../restarts.md). The command reads the agreed record. `moves.DrainsThatAreCutShort` is the test.
