# Machines that go in waves

## The problem

A small job's checkpoint survives two lost hosts, and its keepers a minority. Both were mended only once the record had dropped a host, 2.5 s after it fell silent. So two hosts every 2 s counted as four at once.
In the store's simulator that lost the checkpoint or the keepers at the first seed.

## When to rebuild

| Option | Begins after | |
|---|--:|---|
| When the host is dropped | 2.5 s | As it was |
| From the verdict on | 2.0 to 2.3 s | The next wave has come by then. It is what a job with no spare does now. |
| More parity | | It costs every save, and does nothing for the keepers. Not built. |
| **When two reports in a row are missing** | 0.75 s | Chosen |

Rebuilding needs no verdict. A new layout and new keepers fail nobody, and the old holder keeps its shards until the repair is committed. So the leader marks such a host as `silent`, as a pool already did after 2.4 s, and a spare takes its place in the ring and its vote.
Its ranks and its lease are left alone. If it answers again, the mark goes, and so do the shards, back to it. If not, the restart gives its index to that spare, which already has its parts.

A false alarm costs traffic, and a save is committed only under a layout that lasts. So there are four brakes:

- Only as many hosts are marked as there are free spares. With none, a small job's code changes, and every part is sent anew.
- Nothing is marked while the ranks know of a full link.
- Nothing is marked while twice as many hosts could be lost. So a job of 32 hosts or more ignores up to four stalls at once.
- Each false alarm doubles the patience for ten minutes. After two it is longer than a verdict takes.

A host's new saves wait while its own part of a rebuilding gets on, since that sends a fifth of what a save does. One that has stood still for 2 s holds up nothing: the save may be the only cure.
A pool keeps its own rule, and has no early rebuilding.

## Measured

Six hosts and their spares were namespaces on four cores of a busy machine, built without link-time optimization. Each had one rank with a wavefield, which compresses by half. The times are the event log's, from `rebuilding` to `rebuilt`.
One TCP stream between two of them carried 1.1 GB/s, and six 3.6 GB/s.

| State of a rank | Lost | Begins after, s | Takes, s | Sent, GB | Times one stream's time |
|---|---|--:|--:|--:|--:|
| 256 MiB | One host, in two runs | 0.73, 0.58 | 0.65, 0.48 | 0.29 | 2.5, 1.8 |
| 256 MiB | Two at once | 0.57 | 0.80 | 0.55 | 1.6 |
| 1 GiB | Three, 5 s apart | 0.69 to 0.75 | 3.2, 3.1, 2.4 | About 1.15 | 2.3 to 3.1 |
| 32 MiB | Two every 2 s, three times | 0.70 to 0.75 | 0.18 to 0.25 | | |

The goal was twice TCP's time, so 1 GiB misses it. We did not profile that. The spare takes every byte on one thread, into fresh pages, and each sender first checks its whole part.
So waves 2 s apart are outlived up to about 256 MiB on a host, and beyond that they need the directory.

The last row gave the calm checksum, where release 0.2 had not finished after 200 s. So did the seismic example on six hosts, through four such waves that took every first host and two spares.
After the last wave the ranks were placed in 2.9 s, but restored only 5 s later. Presumably they waited out hosts that were lost during a start, of which no rank had word.

## The directory's interval

It is in steps, which the label already counts. Seconds would need the members to agree on a clock, and a time that outlives restarts. The directory is written at least once in eight timelines too, or its checkpoints would drop out of the ancestry, and never be removed.

Waiting for cut-off hosts against going back is the problem of renting or buying. The job waits as long as the lost steps took, and so pays at most twice the better choice. The stores carry the time of a step over the restart.
Without the option it waits for `HALYARD_STARTUP_TIMEOUT` as before, since that user has not agreed to repeat saved work.

- The first checkpoint reaches the directory before the hosts get it. Otherwise a loss during that write would find nothing to go back to.
- A write still uses the snapshot, so no save to memory begins meanwhile. A third snapshot would cure that, and was not built.
- Such a write is left out of the measured cost, or it would stretch the next interval of the saves to memory.

The tests are `Wave.*` in `store_simulation`, `spares.Waves`, `spares.GoingBack` and `checkpoint.DirectoryInterval`.
