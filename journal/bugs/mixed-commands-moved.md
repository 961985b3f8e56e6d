# With `--mixed`, a rank that moved was run with another host's command

**Found by** a tester of the operator's tools.

**How it showed.** Three hosts ran one program with the arguments 1, 10 and 100. Host 2 was drained, and host 0 ran its rank from the checkpoint with the argument 1. The sum was 12775 for 40000, with status 0.
So it was after a lost host, and with a spare that had host 0's command.

**Cause.** A launcher starts every rank with its own command, and the planner did not know that commands may differ.

**Fix.** The placement has a digest of the command that each index began with. Guests go only to hosts with their home's. A spare whose command is some host's takes only an index with that command, and is preferred for it.
One whose command no host had takes any, since it was started for the job on purpose, as with a path of its own.

**Test.** `spares.MixedCommands`.

**Cost.** Eight bytes for each host in the placement. Hosts whose commands differ only in what does not matter, such as a local path, no longer take each other's ranks, so such a job needs a spare.
No launcher can tell which differences matter. Keep them in the environment, and the job needs no `--mixed`.
