# Two hosts that were cut apart ended with their relay

**Found by** a model, testing 37323776. Hosts 0 and 1 of three are cut from each other, and host 2 relays. In both cases the job ended after `HALYARD_REJOIN_TIMEOUT`, with its checkpoint in memory, in 3 runs of 3.

| Script, in `tests/open` | How it showed | Cause | Fix |
|---|---|---|---|
| `draining-the-relay-ends-the-job` | `halyard drain 2` succeeded, and no step followed | Neither of the two keepers that were left had a majority | A host reports that it relays. Its drain is refused unless three others stay. |
| `spare-does-not-relay-for-the-keepers` | Host 2 was lost, and a free spare that reached both did nothing | Only keepers relayed for launchers, and only their vote could make the spare one | Other members relay too, up to the greatest number of keepers |

**What is left.** A notice cannot be refused. With no spare it leaves an even split, which no majority can survive.
