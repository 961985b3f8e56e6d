# The loss of the relay ends a job, though a free spare reaches both other hosts

**Open.** A model found it, testing 37323776. No fix has been tried.

**How it shows.** Three hosts and a spare, `--restarts 5`. Hosts 0 and 1 are cut from each other, host 2 relays, and the job steps and saves. Host 2's launcher is killed. The spare reaches both survivors, but takes over neither the relaying nor the ranks. All three say "cut off from the job", and exit with 1 after `HALYARD_REJOIN_TIMEOUT` (40 s in the script, 15 minutes by default), since the cut lasts. It takes two faults, but the first can have stood for long, and is promised to fail nobody.

**How often.** 3 of 3 runs. `CONTROL=1` (no cut): 0 of 2 runs. With 4 to 6 hosts, random storms of single faults beside such a cut all went on.

**Cause (by reading).** `Launcher::note_version` (tools/launcher/launcher.cc) calls `mesh_.set_relays(record.keepers)`, so only keepers relay for launchers. With an odd number of hosts the spare is no keeper, and can become one only by a vote of the two that cannot reach each other.

**Idea.** Let any member relay when no keeper can. See also `draining-the-relay-ends-the-job`.

**Test.** [`spare-does-not-relay-for-the-keepers`](../../tests/open/relays/spare-does-not-relay-for-the-keepers.py), which is expected to fail.
